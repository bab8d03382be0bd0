# Any 64 hexadecimal digits were "Withdrew 1 token"

**Found by.** The report dayone.

**Showed as.** With a permit's key or a mistyped ID, `token withdraw` and `list --token` exited with 0, and the token still admitted machines.

**Cause.** A whole ID was taken unchecked, for tokens of 0.8.0 or of lost blocks.

**Fix.** `token withdraw` still seals the withdrawal of any whole ID. It then looks the ID up at the receipt's height, and exits with 4 if the log has no such token. For a permit's key it gives the label. On a signer, `list --token` exits with 4 for an unlisted ID that matches no machine.

**What remains.** Before the switch to version 3 only its issuer knows a token, so a mistyped ID looks like another signer's. The command then exits with 0, with a note.

**Wrong guesses.** None.

**Cost.** Three more calls for an unlisted ID. A real token that the log lacks is withdrawn with exit code 4 too. The outside scripts that fill the log by withdrawing made-up IDs now accept that code.

**Tests.** `TestAWholeIDThatNamesNoTokenIsNoSuccess`, `TestAWholeIDIsWithdrawnOnASignerThatDidNotKnowItsToken` (a guard), and `dayone/unknown-token-id-is-called-withdrawn`.
