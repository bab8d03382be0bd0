# 6.59 A command outlasted its deadline, and an upgraded agent looked silent

**Found by** the project's own `TestAnUpgradeInAnyOrderLocksNobodyOut`, twice on an overloaded host, and traced by a model. 0.7.0 does not have it.

**Showed as** 5.1 and 5.2 s without an answer to the pings of an agent that had just been restarted. Its log said that it ran after 1 s, and the pings to it stayed within the limit.

**Cause.** A call that finds no socket reads `/proc/locks`, to say whether a process holds the directory. Each page of that list takes a lock of the whole kernel, and on a busy host the read took up to 2 s here.
The call waited for it, whatever its deadline. So a ping that was asked for just before the agent listened held up its caller long after. The tunnels had no part in it.

**Fix.** The wait ends with the call's context. The message then says only what is known, that no process takes commands (`control/client.go`).

**Tests.** `TestACallEndsWithItsContextThoughTheListOfLocksIsSlow`, which failed before. With `strace` delaying each opening of `/proc/locks` by 4.8 s, the unchanged upgrade test failed as it had:
one agent's pings to all seven peers, none of the pings to it, and 5.09 s. With the fix the longest silence was 2.2 s. That run then met the test's three minutes, after every upgrade, since each start took the delay.
The two first failures left no timing of the read, so that they had this cause is inferred from that likeness.

**Wrong guesses.** WireGuard's retry after 5 s, and starvation: with 12 busy loops beside the whole network on one core, the longest silence was 1.6 s. With 1 s added to every sync it was 3.4 s.

**It came back as a stall of the whole host.** Each read that a call gave up stayed in the kernel's queue, and kept every `flock` waiting. One test that polled stopped nodes had 954 threads there.
Meanwhile other networks' joins took 15 to 20 s, on tmpfs too, and failed `newcomer-follows-itself` and `far-caller-waits-for-a-download`. A call now reads the list only for a user who may not open the lock's file
(`TestACallToAStoppedNodeDoesNotReadTheKernelsListOfLocks`). So only `doctor` still sees a process of 0.8.0 that has no socket.

**Left.** The list can change between two pages. Once, with some 300 locks on the host, a starting agent was missed in it and said not to run. A call to the spare socket could be turned away in the same way, and works when repeated.
