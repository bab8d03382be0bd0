# A ring followed the ranks, and not the links

**Found by.** The report connectors-5.

**Showed as.** A machine that was cut off from its roots stayed current through two neighbours, but could not be called.

**Cause.** A ring went only to machines whose rank gives them children. It also stopped at a link to the callee, even a dead one.

**Fix.** A machine tells its parents while others hang from it (`wire.RingReport`). A ring goes to those machines as well as to the callee.

**Test.** `TestAMachineThatIsCutOffFromItsRootsIsCalled`.
