# The upgrade from 0.10.0 suspended a machine that approvers had kept

**Found by:** testing the fix of core-3 on real processes, before its release.

**Showed as:** Once a quorum of signers was upgraded, a heal suspended a reinstated machine that an earlier removal had named with `--keep`.

**Cause:** Signers swept every stolen signer's removal in the log. 0.10.0 had logged nothing for such a keep.

**Fix:** A removal's nonce marks it as drafted with a trace. Signers sweep only those.

**Cost:** What a thief left under an earlier removal stays until its cut-off is corrected.

**Test:** `TestARemovalThatAnEarlierReleaseDraftedIsNotSwept`, and `upgrades/upgrade-suspends-a-kept-machine`.
