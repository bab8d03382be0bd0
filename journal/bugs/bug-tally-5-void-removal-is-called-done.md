# A void removal was called done

**Found by:** tally-5, on real processes.

**How it showed:** Two proposals removed one signer. The first revoked a machine and the second released it. After the second was sealed, `approve` of the first exited with 0 and called the revocation done. The reverse held too.

**Cause:** `outcome` compared only the change, which both proposals share.

**Fix:** A change is done only if its machines are revoked and its release is in force too. Otherwise the command is refused, and says what is left. A release that a discard has voided, and that would let no machine back in, is not missed.

**Cost:** None. As before, a removal's release counts once it is out as a denial.

**Tests:** `TestARemovalIsNotDoneBecauseARivalWithTheSameChangeIs`, and `signers/voided-removal-is-called-done`.
