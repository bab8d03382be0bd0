# 5.23, 5.24: tokens kept a time that was corrected, and permits went by one clock

**Found by** independent testing of the fix for 5.19, by a model. The fix of 6.8 made 5.23.

**Showed as** good tokens that were refused as expired, and new ones that outlived `--expires`, after all signers' clocks had been three days ahead for 25 s (5.23).
A signer whose clock alone was slow gave a working token for an expired permit (5.24).

**Cause.** Tokens went by the latest of three times. One was the last beacon's, which a busy log never replaces. Permits went by the host's clock.

**Fix.** Beacons are left out: since 5.19 the signers tell each other the time every 10 s, and a coordinator that can hold those answers up can hold up beacons too. Tokens and permits are judged by one function.

**Cost.** `token fetch` is told to try again until its signer has heard a quorum's clocks. A permit's date is still set by the clock of the host that makes it.

**Tests.** `TestTokensKeepToClocksThatRanAheadAndWerePutRight`; `tokens/corrected-clocks-leave-tokens-in-the-future`, `tokens/slow-signer-honours-an-expired-permit`.
