# Q59 A machine that was short of processor time held every new peer

**Found by** tracing late calls in `depots-reconnect-small`, on too few cores.

**How it showed.** Calls between machines that were never cut off took 2 to 10 s. One end said that it was asking what it had missed, again after each head.

**Cause.** A timer that is 0.25 s late passes for a short sleep, and new peers then wait for an echo on a link. The echo counted only once the blocks before it were replayed. By then the next timer was late too, so the machine began again. Meanwhile its callers dialled links, which took more time from replay.

**Fix.** The echo waits only for blocks that go to every machine at once, such as a change of authority or a revocation with no denial. A leaf is without the other blocks for 4 s in any case.

**Tests.** `TestAMachineThatHasStalledLetsPeersInBeforeItReplaysRoutineBlocks`, and for what must still wait, `TestMA4AMachineThatHasStalledReplaysARevocationBeforeItLetsPeersIn`.
