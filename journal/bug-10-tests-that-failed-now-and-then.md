# Tests that failed now and then, or passed by their seed

**Found by** a model that looped the tests which run in real time on too few cores, and ran the simulated ones with another second word for the world's generator.
Two of the failures were the product's, and have [their own entry](bug-10-overlay-links-kept-an-old-part.md). These were the tests' own.

| Test | Failed | Cause | Change |
|---|---|---|---|
| `TestRevocationsGetThroughFloodsFromManyAddresses` | every time on one core, and twice on three or four busy ones | The test's own calls waited 13 to 18 s behind its thousand flooding goroutines, so even an idle signer hung up. | The flood has its own process. On one core a join then takes 0.3 to 2.4 s, and not 11 to 21. |
| `TestAHandshakeThatComesDuringATeardownIsAnsweredAfterIt` | once; every time with a pause of 0.7 s in its set-up | A probe waited in the jam, and not the keep-alive, so the teardown ended at once. | That jam holds only keep-alives. |
| `hosts/large-udp-with-loss`, its set-up | 4 flows of 5 on busy cores | Agents that wait for a processor drop datagrams. | It runs at a higher priority: 0 of 5. |
| `TestAVoidDenialRefusesNobody` | 4 of 32 | A routine look brought the removal before the denial. | The machine is cut off until then. |
| `TestARealDenialPassesNothingWhileItIsDoubted` | 2 of 40 | A want with time left made a third contact. | It wants one refusal for each contact. |
| `TestCallsEndOnceTheTreeHasFollowedTheRanks` | 2 of 4 | Stale leaves now ping replicas, and get 120 probes where the limit of 150 assumed 60. | No sender may give a leaf over 30, where calls are 170, and the mean is 130 at most. |
| `TestOnlyTheFirstMachinesOfALateDepotVisitAtOnce` | 3 of 27 | It dropped answers on links that lasted. | A pull is answered with nothing. |
| `TestReplicasThatComeBackServeAMachineWithTrafficFirst` | 2 of 7 | A call outlived the blackout. | The blackout lasts 10 ms. See also below. |
| `TestReplicasOnThinLinesKeepTheirLeaderThroughALargeBlock`, at 1 Mbit/s | every time | The simulator put all that was sent with a dial on the line at once: 1.2 s of it. | It goes in pieces, and the test is back at 1 Mbit/s. |
| The mutant "no lock in the fleet" | timed out on one core | Only 3 of the first 1,400 random seeds showed the fork, and any commit reshuffles them. | `TestReplicasThatStayHijackedSealNoRival` shows it on about half of its 20 seeds. |

**Wrong guesses.** The floods' failure was first put down to the control socket's idle timeout, but its client keeps no connection. A sleep of 1 ms in the test was never over 25 ms late,
which seemed to clear the scheduler. Timing a call to the idle signer showed it.

## Still failing on some seeds

Each gives the same result on every run of one commit.

| Test | Rate | Cause |
|---|---|---|
| `TestW5NewsPassesTheContactsThatFillAnUplink` | 1 seed of 30, each way | Both roots' streams lose packets at the full queue and back off, and the roots ask elsewhere only after 4 s. It is KL4. |
| `TestLargeBlocksAndFaultsOnThinLinesBetweenServers` | 1 of about 200 storms | A signer gets each block four or five times, by design, so at 0.5 Mbit/s one takes 3.7 s. The storm that drew 16 was not done in a minute. |
| `TestTheSurvivorsHearADenialWhenMostMachinesDieAtOnce` | 1 of about 30 | Not traced. By design, all that are shouted to in a depot can be off. |
| `TestReplicasThatComeBackServeAMachineWithTrafficFirst` | 1 of 41 | Read, not proved: an empty machine answers a head's search, is dialled, and takes its roster out of turn. |
| `TestW2NoWordKeepsAMachineFromASource`, a full block and a large denial | 1 of 14, by 57 ms | Not traced. |
