# A disablement counted as an unsealed denial

**Found by:** trying the dashboard in a browser.

**Showed as:** With the lock off, the dashboard, `status` and the metric `notices` gave one unsealed denial for good.

**Cause:** The count took in the disablement secret, which travels as a denial and is never sealed.

**Fix:** The count leaves secrets out. `lock_off` shows them.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestOnlyACurrentSecretSwitchesTheLockOff`.
