# A power cut lost an export that had succeeded

**Found by:** ledger-9.

**Showed as:** `export` exited with 0, and after a power cut its file was missing.

**Cause:** The library that renamed the file did not sync the directory.

**Fix:** `export` publishes its file as `backup` does, and the library is gone. Every other rename of a result already synced its directory.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `audit/power-cut-loses-an-export`. No test in Go can see the sync of a real directory.
