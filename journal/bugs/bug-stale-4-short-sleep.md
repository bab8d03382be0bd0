# stale-4 A machine missed a sleep of up to 10 s, and let a revoked peer in

**Found by** the report `stale`, on real processes.

**How it showed.** Laptops slept for 7 s while a thief was revoked. Half of them noticed no sleep, and answered the thief until TCP sent the denial again.

**Cause.** The agent measured only how late a timer was, wanted 5 s, and without peers set that timer only every 5 s.

**Fix.** It looks every 0.5 s, and measures the whole gap since it last ran. A gap of 0.75 s may be only a busy host, so it must cost little. The machine keeps its peers and links, and asks each link for an echo, which TCP delivers behind any news that was sent meanwhile. New peers wait for that. Links that stay silent are replaced, after a wait that grows with how late the machine's timers have otherwise been. Dialling every link again at each stall was rejected, since that makes an overloaded host later still.

The first version held callers after every stall. In the simulation, a server at three times its load that stalled for 0.8 s in every 2 s then served 0.1 calls a second, and not 10, because held callers turned to links. So a machine whose callers were already queueing for its processor still tests its links, but holds nobody. It serves 10.4 (`TestAnOverloadedServerThatStallsSendsNoCallerToALink`). If such a machine really slept, a revoked caller can pass until the new link has brought the news.

Cost: an idle agent wakes twice a second, and not once in 5 s. After a real sleep of under 5.5 s, a live peer that was revoked meanwhile passes until the new link has brought the news, about 0.3 s later. A machine cannot tell that sleep from a busy host any sooner.

**Tests.** `TestMA4AMachineAsksAfterAnySleepOfThreeQuartersOfASecond` and `TestAHostThatKeepsStallingKeepsItsPeersAndLinksAndLetsNewPeersIn`. From outside: `short-sleep-skips-the-survey`.
