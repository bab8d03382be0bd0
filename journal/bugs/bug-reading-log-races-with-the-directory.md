# `log` could crash a server after a recovery

**Found by:** reading each command that answers from the ledger.

**Showed as:** It was not seen on real processes. Go ends a program that reads a map while another goroutine writes it.

**Cause:** `log` is answered beside the role's goroutine, but looked up the name of a revoked `unknown` machine in the directory's maps.

**Fix:** It reads that machine's stored row.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestTheLogIsReadWithoutTheDirectory`.
