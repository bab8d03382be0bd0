# A copy that had stopped answered a poll for the one that worked

**Found by:** a lead of desk, and reading the code.

**Showed as:** `fleet` said "passes no traffic" of a working machine. In the same way a stopped copy could confirm a revocation that the working one lacked.

**Cause:** Both copies sign with one identity. The census kept the report with the higher head, or else the later one.

**Fix:** Within one poll, a copy that has lost the slot never replaces another's report. Its clone alarm is kept. If only the stopped copy answers, it still counts.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestACopyThatHasStoppedDoesNotAnswerForTheOneThatPassesTraffic`.
