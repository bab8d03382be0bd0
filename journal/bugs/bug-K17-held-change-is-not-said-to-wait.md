# K17: a signer did not say that a change waits

**Found by.** The project's own record of its check of addresses and names.

**Showed as.** A change had revoked a machine, and the next holder of that slot had an approved denial. The change had to wait for that, and the signer did not say so.

**Cause.** The signer told the change's own revocations by slot.

**Fix.** It tells them by target, as replicas and voters do.

**Wrong guesses.** None.

**Cost.** None.

**Test.** `TestAChangeIsSaidToWaitForTheNextHolderOfASlotThatItHasEmptied`. It was not tried on real processes.
