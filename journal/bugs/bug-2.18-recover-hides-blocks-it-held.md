# 2.18: `recover` did not name blocks that the signer knew it had held

**Found by** independent testing of an operator's work, by a model.

**Showed as** a plan that said only that every depot had answered. Its approval undid an acknowledged revocation.

**Cause.** The plan went by the heads that machines showed, and not by `held-a-log`.

**Fix.** The plan names the blocks up to the most that any signer has held, says that what they did is undone, and where they may still be. `status` says that this `recover` ends every token.

**Left.** `approve` on another signer does not repeat that, though its `status` has the height.

**Tests.** `TestRestoredSignersHearOneThatHasHeldMore`. Script: `recovery/recover-hides-blocks-it-held`.
