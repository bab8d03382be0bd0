# upkeep-3: after a forced switch, `token list` lacked an old signer's tokens and exited with 0

**Found by.** The report upkeep-3.

**Showed as.** A signer of 0.8.0 was off while `policy set --rules 3` was approved. Its live token was in no list, and nothing said so.

**Cause.** The command took version 3 of the rules to mean that every signer had logged its tokens.

**Fix.** `token list` and `permit list` print what they have, name each signer that may be left behind, and exit with 5. That is a signer from before the switch which the local signer has not heard upgraded, and whose start is in no block since. Only that signer's disk has its tokens, so no list can show them.

**Wrong guesses.** What the local signer has heard is not enough. It forgets that at a restart, and any signer that is off would then fail every list.

**Cost.** While a signer is unheard, a list reads the blocks from the switch to that signer's first start. The lists also exit with 5 for an upgraded signer that is unheard and has left no such trace.

**Left.** A signer that has been heard upgraded counts as having logged its tokens, though it may still be doing so, or have stopped just before the switch.

**Tests.** `TestASignerIsSilentSinceTheSwitchUntilABlockHasItsStart`, `TestListsAreNotCalledWholeWhileTheSwitchHasLeftASignerBehind` and `upkeep/answers-leave-out-old-tokens`.
