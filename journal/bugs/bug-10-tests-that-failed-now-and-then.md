# Tests that failed now and then, or passed by their seed

**Found by** a model that looped the tests which run in real time on too few cores, and ran the simulated ones with another second word for the world's generator.
Two of the failures were the product's, and have [their own entry](bug-10-overlay-links-kept-an-old-part.md). These were the tests' own.

| Test | Failed | Cause | Change |
|---|---|---|---|
| `TestRevocationsGetThroughFloodsFromManyAddresses` | every time on one core, and twice on three or four busy ones | The test's own calls waited 13 to 18 s behind its thousand flooding goroutines, so even an idle signer hung up. | The flood has its own process. On one core a join then takes 0.3 to 2.4 s, and not 11 to 21. |
| `TestAHandshakeThatComesDuringATeardownIsAnsweredAfterIt` | once; every time with a pause of 0.7 s in its set-up | A probe waited in the jam, and not the keep-alive, so the teardown ended at once. | That jam holds only keep-alives. |
| `calls/large-udp-with-loss`, its set-up | 4 flows of 5 on busy cores | Agents that wait for a processor drop datagrams. | It runs at a higher priority: 0 of 5. |
| `TestAVoidDenialRefusesNobody` | 4 of 32 | A routine look brought the removal before the denial. | The machine is cut off until then. |
| `TestARealDenialPassesNothingWhileItIsDoubted` | 2 of 40 | A want with time left made a third contact. | It wants one refusal for each contact. |
| `TestCallsEndOnceTheTreeHasFollowedTheRanks` | 2 of 4 | Stale leaves now ping replicas, and get 120 probes where the limit of 150 assumed 60. | No sender may give a leaf over 30, where calls are 170, and the mean is 130 at most. |
| `TestOnlyTheFirstMachinesOfALateDepotVisitAtOnce` | 3 of 27 | It dropped answers on links that lasted. | A pull is answered with nothing. |
| `TestReplicasThatComeBackServeAMachineWithTrafficFirst` | 2 of 7 | A call outlived the blackout. | The blackout lasts 10 ms. See also below. |
| `TestReplicasOnThinLinesKeepTheirLeaderThroughALargeBlock`, at 1 Mbit/s | every time | The simulator put all that was sent with a dial on the line at once: 1.2 s of it. | It goes in pieces, and the test is back at 1 Mbit/s. |
| `TestRevocationsGetThroughFloodsOfConnectionsAndDatagrams` | twice on two cores, and in none of 73 runs by itself | The cores were a wrong guess. Those two runs had a longer `TMPDIR`, so the path of the control socket was too long to dial. | It dials through the open directory. |
| `TestAFullPortRefusesItsHeaviestCallerAndServesAnother` | once, on two cores | The reset that it waits for came before its dial had returned. | It takes the reset at either point. |
| The mutant "no lock in the fleet" | timed out on one core | Only 3 of the first 1,400 random seeds showed the fork, and any commit reshuffles them. | `TestReplicasThatStayHijackedSealNoRival` shows it on about half of its 20 seeds. |

**Wrong guesses.** The floods' failure was first put down to the control socket's idle timeout, but its client keeps no connection. A sleep of 1 ms in the test was never over 25 ms late,
which seemed to clear the scheduler. Timing a call to the idle signer showed it.

## A second sweep

A model ran the simulated tests with other second words again, through `go test -overlay`. A run is a whole test, with all the seeds that it has.

| Test | Failed | Cause | Now |
|---|---|---|---|
| `TestTheSurvivorsHearADenialWhenMostMachinesDieAtOnce` | 6 of 60 runs | [The product's](bug-10-shouts-and-searches.md). The guess that all who were shouted to were off was wrong. | 0 of 150 |
| `TestReplicasThatComeBackServeAMachineWithTrafficFirst` | 3 of 60 | [The product's](bug-10-shouts-and-searches.md) | 0 of 200 |
| `TestALargeDenialGetsRoundReplicasThatAnnounceAndWithholdIt` | 8 of 12 | [The product's](bug-4.23-withheld-denial-holds-a-full-line.md) | 1 of 80 |
| `TestForgedCallsCannotCrowdOutTheNeighbours` | 1 of 8 | Two of its forgers drew one address. | Addresses are counted out. |
| `TestNewcomersKeepTheirPlacesAndTakeTheRosterFromTheDepot` | 3 of 36 | A newcomer that had a checkpoint before its join's reply took its place without the link that it had open, and asked by datagram. It now uses the link. | 2 of 48, otherwise |

These did not fail: `TestV5AMachineThatMissed…` in 40 runs, `TestW2NoWord…` in 20, the full uplink with 200 machines in 38, the thin lines between servers in 16 to 30,
and the fleet's other directed cases in 12.

## Still failing on some seeds

Each gives the same result on every run of one commit. No limit was changed.

| Test | Rate | Cause |
|---|---|---|
| `TestW5NewsPassesTheContactsThatFillAnUplink`, called | 5 of 84 | The full queue drops the packets of every standing link, and each backs off. Contacts tell of the head within a second, but wait for the tree. One then pulls, the depot waits for it, and its answer is lost too. It is KL4. No wait can rule out a run of losses, and shorter ones bring back the crowd of downloads, so nothing was tried. |
| `TestNewcomersKeepTheirPlacesAndTakeTheRosterFromTheDepot` | 2 of 48 | One join took 5.1 s, and once 7 rosters crossed where 6 may. Two more of 15 were traced. In one, signers that had dialled newcomers gave them rosters before their parents did, as they must if the replicas withhold. The line queued for over 0.4 s, so two later newcomers took themselves for a crowd and waited their turn, which may be 35 s. In the other, the datagram that counted as asking again had the size of a routine ping to a replica, which the test's meter cannot tell apart. |
| `TestALargeDenialGetsRoundReplicasThatAnnounceAndWithholdIt` | 1 of 80 | The second root asked its replica, which withheld too, and its word began the wait again: 7.7 s. |
| `TestADepotFetchesALargeBlockAboutOnceHoweverSlowItsLine`, at 0.05 Mbit/s | 1 of 16 | Over three copies' worth crossed. In the one run traced, the block crossed once and its denial four times: the root's copy took 16 s, and other machines asked signers after 12 s. That fits the 10 s that word holds one which has not found the line full. There were also about 130 handshakes across the line. A longer wait would give a liar as much, so nothing was tried. |
| `TestLargeBlocksAndFaultsOnThinLinesBetweenServers` | 1 of about 680 storms | A signer gets each block four or five times, by design, so at 0.5 Mbit/s one takes 3.7 s. The storm that drew 16 was not done in a minute. |

## A new seed that fails

Seed 3063122623 of the fleet's storms is [bug 8.38](bug-8.38-full-disk-remembers-a-rotation-without-its-block.md).

## Seen once, and traced later

`TestRunbooks/No_server_has_the_latest_blocks` failed in one whole run of CI. Every server had lost its disk, but the signers had all ten blocks again a second after their start, so `recover` rightly found nothing lost.
A machine must have held them, though the set-up means to leave both machines only a head. The case passed 72 more runs, 24 at a time.
`TestScriptsWithHeadsLostAtAReboot/unknown_machine_learns_its_end` later failed once in the same way.

**Cause: the product's.** An empty machine that pulls is given a checkpoint, unless the log has at most eight blocks. The push had a rule of its own: any follower up to 256 blocks behind.
Both tests restart a machine with no heads within a second of a rotation, so a wave is due. If it left in the millisecond between the machine's request to follow and its pull, it carried the whole
log, which in these tests is under the 8 KiB that a push may have. The machine replayed those blocks, kept them, and later gave them to the restored signers. Nothing was lost by that, but the manual says that an empty machine takes a checkpoint.

**Proof.** With the answer to an empty machine's first pull held back for a second, both tests failed 6 times of 6, with the reported messages. With the push following the pull's rule, and the same delay, both passed 6 of 6.
`TestAWaveDoesNotPushTheWholeLogToAnEmptyMachine` places the wave in that millisecond: the old code sends 10 blocks. The two tests are unchanged.

**Wrong guesses.** The first simulated test put the wave after the pull, and used 20 blocks. It passed on the old code, as did one whose source was a machine with a routine block, which waits for the tree.

## A set-up that was wrong

`restores/lost-revoker-leaves-depot-open` revoked just after it had killed two replicas of three. In 2 of 8 runs the last one still had that sealed, so there was no denial to lose. It now waits 4 s first.
