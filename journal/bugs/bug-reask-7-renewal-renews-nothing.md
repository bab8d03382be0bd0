# Renewing a permit by the same command renewed nothing

**Found by:** reask-7.

**Showed as:** Near a permit's end, `permit create` exited with 0 and printed the old permit, which soon expired.

**Cause:** The fix of servers-7 took any live permit with the same terms for the answer to a repeat.

**Fix:** It must end within a tenth of the lifetime, and within a day, of when a new one would. Otherwise the label is taken, as in 0.9.0.

**Wrong guesses:** None.

**Cost:** After a longer outage, a permit whose answer was lost must be withdrawn and made again.

**Test:** `TestARenewalOfAPermitIsNotTakenForARepeat`.
