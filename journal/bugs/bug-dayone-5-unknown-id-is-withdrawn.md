# Any 64 hexadecimal digits were "Withdrew 1 token"

**Found by.** The report dayone.

**Showed as.** With a permit's key or a mistyped ID, `token withdraw` and `list --token` exited with 0, and the token still admitted machines.

**Cause.** A whole ID was taken unchecked, for tokens of 0.8.0 or of lost blocks.

**Fix.** In part. `token withdraw` exits with 4 for a permit's key, and gives the label. On a signer, `list --token` exits with 4 for an unlisted ID that matches no machine. **A mistyped ID is still withdrawn with exit code 0,** now with a note. A real token of 0.8.0 or of lost blocks is just as unknown to the log, and its withdrawal must succeed.

**Wrong guesses.** Exiting with 4 after the seal was built and undone. It called such real tokens missing though they were withdrawn, and broke 23 scripts that relied on the released behaviour.

**Cost.** One more call for an unlisted ID.

**Tests.** `TestAWholeIDThatNamesNoTokenIsNoSuccess`, which logs the open case, and `tokens/unknown-token-id-is-called-withdrawn`.
