# 6.57 A depot behind the same NAT erases "can only dial out" (open)

**Found by** independent testing of the fix of [6.48](bug-6.48-shared-nat-looks-reachable.md), by a model.

**Showed as** a status and a `doctor` that no longer said so. 0.7.0 has it too.

**Cause, by reading.** A spare's answer overrides a replica's no, which is not told from no answer.

**Not fixed.** Nothing has been tried.

**Test.** `machines/neighbour-depot-hides-dials-out-only` is an expected failure.
