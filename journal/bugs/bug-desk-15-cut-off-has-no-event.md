# A signer's removal gave no event to the machines that it changed

**Found by:** desk-15.

**Showed as:** The history of a machine that was shut out or kept ended at its admission, and its depot's stream was empty.

**Cause:** Events were read from a block's items alone. A removal had one, with no machine, and its block does not list whom it shuts out.

**Fix:** A server works out which vouch each machine had at that height, and adds `cut-off`, `reinstate` and `re-vouch` events. They follow the block's other events, whose IDs stay. Each is numbered by its machine's slot, so servers that know different credentials after a recovery still agree.

**Wrong guesses:** Letting the removal's own event pass every filter would not say which machines it changed.

**Cost:** Reading the events of a removal takes one pass over all machines. A follower that passed a removal before the upgrade must read that block again to get them.

**Test:** `TestARemovalIsAnEventForEachMachineWhoseStandingItChanges`, `TestAMachineThatWasCutOffWhileUnknownHasItsEventWhenItReturns`.
