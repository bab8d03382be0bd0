# 7.1: the leader kept the lead on the strength of a signer that could not vote

**Found by** independent testing of servers, and again in a judged record of requests, by models.

**Showed as** a minute without a block, with 11 sound signers and two sound replicas, and every replica saying that it was ready.

**Cause.** A signer counted if it sent anything. A ping needs no disk, and a vote does.

**Fix.** One definition (docs/coordinator.md, Health), in `replica/health.go` and `signer/health.go`. Servers say each second whether they can vote or store, and hand-over
and both roles' `Status` go by that. Two things cover what the word misses. A block that stands still for 10 s makes the servers unhealthy. A leader that is left
without a quorum for 10 s, by signers that say they can vote and have nothing on their lines, gives way, which deals with a liar and with signers of 0.7.0.

A hung disk is noticed only at a write, and a quiet log has none. So each server makes an empty write every 4 s.

**Cost.** That synced write, and a small frame a second each way on each link between servers. A replica on a full or read-only disk now fails within 4 s, not at the next block.

**Tests.** `TestALeaderHandsOverIfItsQuorumHoldsASignerThatDoesNotVote`, `TestNoServerIsHealthyWhileNothingCanBeSealed`, `TestFaultsThatLeaveAQuorumLeaveTheOthersHealthy`,
`TestABlockThatStandsStillIsReportedWhateverTheServersSay`; `e2e/outside/servers/leader-counts-a-signer-that-cannot-vote`.

**Wrong turns.** The replica first remembered one word as told to all. A link that opened between ticks was told another, and kept it for a second. It is now remembered for each link.
Health also flickered under load, since word of a block often comes just before it; a server that was well now has 2 s (`TestHealthHoldsStillUnderLoad`).
I also had the group track the height at which a replica joined, so that an empty one would not be ready. Its test passed without that, since the wait for a claimed head covers it, and it was taken out.
