# `revoke --wait` exited with 0 while a whole site was cut off

**Found by:** history-1, and as roam-1, roam-2 and roam-3, in the testing of 0.10.0 on real processes.

**Showed as:** A laptop that had left answered for its site, hosts without a subnet answered for each other, and a lone kiosk was taken for a handheld.

**Cause:** The wait excused a machine that was not reached, by a guess of where it was.

**Fix:** A plain wait needs every machine, and sites are deleted from the census. See [No guess of place](../no-guess-of-place.md).

**Test:** `TestAPlainWaitFailsWhileAnyMemberHasNotConfirmed`, and the four scripts in `monitoring`.
