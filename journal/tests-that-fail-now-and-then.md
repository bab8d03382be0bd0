# Tests that fail now and then

## The problem

CI refuses a commit for one failure, and several tests had failed under load with no known cause. Two outside cases had been ported in a weaker form.
All were repeated on four cores of a shared 32-core host, whose load average was between 100 and 170.

## A rotation paused some callers for 1.6 s

`rotation-drops-every-caller` now keeps a byte travelling on each connection, and allows a pause of 1 s (SV1). The product failed that in 2 runs of 40. A capture showed why:

1. The server counted an offer as answered once the caller's initiation was queued. Its responses waited 0.12 s for a core, and the rotation was sealed meanwhile.
2. The caller's head changed while its standby had no session, so it sent a second initiation.
3. The server answered only the first. WireGuard drops an initiation that it takes within 20 ms of the last.
4. The caller took that response for its answer, and stopped resending. WireGuard refused it, and the pair was silent until the server made a new contact.

The server now waits until its responses have left, and a caller heeds only a response that names its initiation. The second fix applies to every first handshake.
Each has a test that fails without it. They were timed only together: in 81 runs the longest pause was 0.36 s, most of which is TCP's wait after one lost segment.

The case itself also failed once, with 17 "new contacts" and no pause. It knew a Call by its first byte, and a probe begins with a byte of the network's ID.
The server exchanged probes with every caller in a quarter of 40 captures, so about one run in a thousand would fail. That fits, but the failing run was not captured. The case now checks the length too.

## The others

| Test | Runs, all passed | What was found |
|---|---|---|
| `TestARelayCountsAndLimits…` | 10 | It fails when the hosts cannot offer the 8 Mbit/s that the relay is to limit, so that nothing is dropped. That was reproduced with all its processes on one core beside 30 busy loops, and not beside 14. The relay was right in every sample. The test is unchanged. |
| `TestOtherProgramsChains…` | 11 | 4 to 7%, against 10. By arithmetic, 7% is near a ceiling: a watch rests for 30 times a look's cost, so two looks fit in the 5 s only if each takes under 0.17 s. One look would have to take about 0.5 s to fail it. |
| `slow-host-makes-a-dead-permit` | 20 | The query took 6.0 to 6.4 s of its 6.75 in eight runs. The rest is the signers' 8 s of listening, which is not to be cut for a test. |
| `far-caller-waits-for-a-download` | 32 | 1.6 to 4.3 s of 5, in six runs |
| `TestUP4OldAgentsEnforceAnOrder…` | 19 | The longest silence is 1.5 s. In the one run traced, that was a ping to a restarting machine, for which the test waits 1 s. The silence of 5.3 s did not repeat. |
| `newcomer-follows-itself`, `late-confirm-breaks-newer-session`, `TestG1…` | 27, 41, 10 | Nothing. The first had failed while [file locks stalled the host](bugs/bug-6.59-command-waits-for-the-list-of-locks.md). |

## Wrong guesses

- That a stalled `curl` reads past its 3 s and exceeds the relay's allowance. Stopped for 0.7 s across its deadline, it got fewer bytes, not more.
- That the relay's test fails because its server sleeps between writes. With no sleeps, a starved host still left the relay nothing to drop in 9 samples of 24, against 4.
