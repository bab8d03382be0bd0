# Reverse look-ups that overlapped got a hash for a name

**Found by** the report `doubts`, on real processes.

**How it showed.** Of eight at once, some gave `name-HASH`.

**Cause.** Only one at a time could ask a replica for the spelling.

**Fix.** 64 can, and any more get SERVFAIL.

**Test.** `TestA5ReverseLookUpsThatOverlapAreAllSpelt`, and `names/reverse-look-ups-that-overlap-get-a-hash`.
