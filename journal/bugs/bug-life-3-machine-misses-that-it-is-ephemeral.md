# An ephemeral machine could miss that it is ephemeral, and was revoked while it ran

**Found by:** life-3, in the testing of 0.10.0 on real processes.

**Showed as:** In a quiet log, a `--direct` machine never called in.

**Cause:** The machine reviewed its term at each head, and the head could come before its credential.

**Fix:** It also reviews the term at each new credential.

**Test:** `ends/fresh-direct-machine-is-revoked-while-it-runs`.
