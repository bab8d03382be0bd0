# After a recovery a repeated `revoke` took the replacement

**Found by:** tools-3.

**Showed as:** `revoke NAME --yes` revoked the second holder of a name, whose first holder had joined and been revoked in lost blocks.

**Cause:** Only machines with a record counted as earlier holders.

**Fix:** If any machine went in a gap without a record, `--yes` refuses the name of each machine that joined after that gap began. The names in lost blocks cannot be known, so no narrower rule is safe.

**Wrong guesses:** None.

**Cost:** After such a recovery, scripts and API callers must give identities or addresses for newer machines. Looking up such a name reads the former machines once.

**Test:** `TestANameMayHaveHadAHolderThatLostBlocksRevoked`.
