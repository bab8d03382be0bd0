# A late Confirm ended a newer session

**Found by.** The report gate-5.

**Showed as.** Nothing passed for 1.5 s after a Confirm arrived 7 s late.

**Cause.** The tie-break for calls that cross was applied to every session that this end had called, however much later.

**Fix.** A later session that the peer has accepted always stands, since the peer has then given up its own call.

**Test.** `TestALateConfirmLeavesANewerSessionAlone`.
