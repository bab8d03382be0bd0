# A signer that was behind left a reinstated machine out of a list, and said that the revocation was spreading

**Found by:** core-17, in the testing of 0.10.0 on real processes.

**Showed as:** Exit 5 with the effect `spreading`, although nothing was signed for one of the machines.

**Cause:** The effect was taken over the machines that the signer had acted on, and the error dropped those that it took to be gone.

**Fix:** If the head cannot be confirmed, such a failure names those machines and has no effect. If the command does catch up, it blocks any that is back in.

**Test:** `revocations/lagging-signer-skips-a-machine-of-a-list`.
