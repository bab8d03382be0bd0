# After a recovery a repeated `revoke` took the replacement

**Found by:** tools-3.

**Showed as:** `revoke NAME --yes` revoked the second holder of a name, whose first holder had joined and been revoked in lost blocks.

**Cause:** Only machines with a record counted as earlier holders.

**Fix:** If any machine went in a gap without a record, `--yes` refuses the name of each machine that may have joined after it, since the lost name cannot be known. Mesh addresses give that order, unless some have been given out twice. Then every machine that joined after the gap began counts.

**Wrong guesses:** The first fix refused every machine that joined after the gap began, which `TestScripts/identities_last_two_recoveries` showed to be too many.

**Cost:** After such a recovery, scripts and API callers must give identities or addresses for newer machines. Looking up such a name reads the former machines once.

**Test:** `TestANameMayHaveHadAHolderThatLostBlocksRevoked`, `TestANameIsInDoubtWhateverItsAddressOnceAddressesAreUsedAgain`.
