# 6.55: a retirement whose cut-off was lost said "not in the log"

**Found by** independent testing of restores and upgrades, by a model.

**Showed as** exit 4, "block 3 is not in the log", from retiring a signer whose last vouch was in the lost blocks, while the recovery waited for its seal.

**Cause.** A cut-off needs its block's hash until a recovery is sealed above it. The ledger's error went to the operator as it was.

**Fix.** It exits with 5, and says to repeat the command once the recovery is sealed.

**Test.** `TestARetirementWhoseCutOffIsLostWaitsForTheRecovery`.
