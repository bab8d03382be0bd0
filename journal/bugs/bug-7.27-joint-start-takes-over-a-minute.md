# 7.27: a joint start in a large fleet took over a minute

**Found by** a review of the fix for [KS2](bug-KS2-machine-with-the-head-is-never-asked.md), by a model. That fix had caused it.

**Showed as** a wait of 62.5 s with 40,200 simulated machines running, and 79.5 s with nearly all off. The manual had promised 8 s, or 20 s on slow links.

**Cause.** Each signer dialled 512 machines a second, whether they were on or off, and a replica polled only 16 depots in 8 s.
On a real host, unanswered dials would also have filled the 1,024 that it has under way, so that each waited for most of its 5 s (read, not run).

**Fix.** While half the votes wait, a replica polls every machine that has dialled in, once for each set of signers. The pace counts likely handshakes, so dials into a depot that is off go eight times as fast.
A signer may have 20,480 dials under way, or fewer if it may open few files, and never starts one that its host would queue. Every machine is still asked.

**Result.** 8.5 s with all running. With nearly all off, 15.5 s if their hosts refuse, and 19.5 s if they are silent. Only the simulation was run at this size.

**Cost.** Each waiting signer verifies a report of every running machine. A fleet that is off still takes more than the 8 s of 0.7.0.

**A thin line.** The lab's `thinner-link`, with 2,000 machines behind 0.2 Mbit/s, then still sealed nothing for minutes: the dials filled the line, and the poll's answers came too late to be passed on.
They are now passed on at any time, and the listening ends after a minute. So such a fleet still waits longer than 0.7.0's 20 s, and a lone holder of a later head in that depot may go unasked.

**Not built.** A limit of 20 s would bring the fork back on good lines. Sharing the roster among the signers saves only half: any seven must cover it, since the rest then ask less.

**Tests.** `TestAJointStartHearsALargeFleetInSeconds`, at full size with `-full-fleet`; `TestASignerKeepsToTheDialsThatItsHostHasRoomFor`; `TestADepotWhoseTurnsTakeHoursHoldsTheSignersUpForAMinute`.
