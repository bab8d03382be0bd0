# 9.8 One slow replica kept a depot from its heads

**Found by** independent testing of downloads on slow lines, by a model. It came with the fix for [9.7](bug-9.7-extra-streams-choke-a-thin-line.md), and was never released.

**How it showed.** A depot of three was behind 512 kbit/s, and its first root's replica sent 16 kbit/s. No machine had the head after 60 s, though two replicas were as fast as the line.

**Cause.** One source's pace was taken for the line's. A root dialled nobody while bytes arrived, and kept a download that would end within 150 s. The second root found a line of under 1 Mbit/s, and left it to the first.
False word of a head did the same, which 9.7 had left open. So did a source that dripped a jump, or a large denial.

**Fix.** The rule is that no one source keeps a machine from what another would give within P2's minute. `feed/relief.go` enforces it above all the waits: once the line has been held for 20 s, by anything, one more source is asked and never waits.
A head dials another replica for that. A source now compares an answer's start with the asker's as often as that grows, so two downloads of one machine add up.

[9.12](bug-9.12-second-source-of-old-release-fills-the-line.md) and [9.13](bug-9.13-slow-second-source-hides-a-quick-one.md) have changed that since the figures below.

**Cost.** On a line that really is slow, the second source is a short trial that wastes bytes.

| 1,000 revoked | Before | Now |
|---|---|---|
| The simulation, 0.1 Mbit/s, 6 starting times | 33 to 37 s | 36 to 40 s, in an earlier form of the fix |
| The simulation, 0.05 Mbit/s, 6 and 24 starting times | 76 to 125 s | 72 to 102 s |
| 9.7's two scripts, 96 kbit/s, one run each on a busy host | 30 and 31 s | 40 and 37 s |

**Tests.** `TestASlowReplicaKeepsNoDepotFromItsHeads`, `…FromAJump`, `…FromALogThatRunsOn` and `TestFalseWordKeepsNoDepotFromItsHeads`, over sizes of depot and of line. From outside: `slow-replica-holds-a-depot`, which now takes 21 s.

**What failed.** Letting the second root go on for 40 s whatever its pace: 0.1 Mbit/s took 44 to 56 s, and 0.05 up to 166 s. It now goes on only if it would need less than the depot has waited.
Beside a true download it has half of the line, so that is seldom so. A queue only puts off further trials, since a router that queues each flow apart shows none. Without that, 0.05 Mbit/s took 95 s at the median and once 131 s.

Giving the second source up at its first empty answer failed too. A replica that has just announced a large block turns one pull away, so on a busy log none ever counted.

**What is left.** Two faults at once, such as a liar and a head without an uplink, can still cost 150 s on a slow line. A source that fills a third of a thin line with rubbish looks like the line itself.
A call to a machine that the roster lacks still waits for the download on a full line.
