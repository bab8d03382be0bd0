# A repeat of `permit create` or `permit withdraw` failed

**Found by:** servers-7.

**Showed as:** After code 5, `permit create` said that the permit existed, though nobody had its secret. `permit withdraw` exited with 4.

**Cause:** The command drew the secret, which was lost with it. The withdrawal looked only among permits that stand.

**Fix:** The signer derives the secret from its key and the permit's terms, including the expiry, as it does for a token with an idempotency key. The same command gets the same permit while that is [new](bug-reask-7-renewal-renews-nothing.md). A withdrawal that finds the permit withdrawn on a confirmed head succeeds once that is saved, [unless the label lives on](bug-reask-10-withdrawal-misses-a-moved-permit.md).

**Wrong guesses:** A secret that followed from the label alone would have come back after a restore that lost its withdrawal.

**Cost:** Whoever may create permits on a signer can have it print a live permit's secret again.

**Test:** `TestARepeatGetsThePermitWhoseAnswerWasLost` and `unattended.txtar`.
