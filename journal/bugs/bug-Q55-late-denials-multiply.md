# Late denials multiplied, and waited behind calls

**Found by:** the lab's `firm-flood` (Q55), and the review of 0.10.0.

**Showed as:** P2 broke at 20 revocations a second. A busy relay or server took tens of seconds to store a revocation.

**Cause:** A host had one queue. Doors' shouts had no budget, and their denials were checked one by one and sent up the tree. Handhelds sent each denial to any relay that was late.

**Fix:** [Denials go first, and late copies cause no more](../denials-first.md). With 8,000 machines P2 holds, but calls are still late.

**Test:** `TestDenialsGoFirstAndCallsLast`, `TestAMobileMachineSendsNoDenialToARelayThatIsLate`, `TestAnOrphanMissesNoneOfARunOfDenialsAndShoutsStayFew`.
