# A lagging signer seemed to keep a withdrawal that it could not finish

**Found by:** servers-3.

**Showed as:** A withdrawal by label or depot exited with 5 on a signer that was cut off. After its return, tokens from before the command still admitted machines.

**Cause:** The signer keeps a closure up to its own height, and nothing for a label that it does not know. The command did not say so.

**Fix:** The signer stores the request with its time. Once it has a quorum, it turns that time into a height by the signers' stamps, and withdraws the matching tokens up to that height by their keys. Tokens that it knows of still end at once. A mistyped name never reaches the log.

**Wrong guesses:** The first fix only refused, and asked for a repeat. It held that a token from just before the command and one from just after look alike but for the issuer's clock. The stamps order them on a quorum's word.

**Cost:** The signer can miss tokens from the last 5 s on a busy log, or more if stamps are lost or its clock is set forward meanwhile. A clock that was set back across a restart caused [resign-4](bug-resign-4-stored-withdrawal-ends-a-later-token.md).

**Test:** `TestAWithdrawalOnALaggingSignerEndsTheEarlierTokensAndNoLaterOne`, `TestAWithdrawalOnALaggingSignerIsLeftWithThatSigner`. The script repeats no command, and checks that a later token survives.
