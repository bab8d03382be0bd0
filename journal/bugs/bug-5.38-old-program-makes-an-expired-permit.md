# 5.38: the program of 0.7.0 made an expired permit

**Found by** independent testing of depot closures, by a model.

**Cause.** Since 5.30 the signer dates a permit from its lifetime. The old program sends none, which counted as 0.

**Fix.** The signer refuses a lifetime under a second, and says to use its own version.

**Cost.** `permit create` of 0.7.0 does not work against an upgraded signer.

**Test.** `TestAPermitWithNoLifetimeIsRefused`.
