# Calls while machines are behind and short of processor time

**The target is missed.** `depots-reconnect` has more late calls than on 0.10.0. Nearly all of them go to one busy server that was cut off.
The last change below is aimed at that server, and has run only on a small fleet.

## Method

A temporary patch logged each step of each call, each head and each turn, in `depots-reconnect-small` on six cores. Slow calls were read line by line.
The host's load was 50 to 270 on 32 cores, and the same build gave 9 and 1,399 late calls. So those runs show causes, and not the size of a gain.

## What the calls waited for

| Cause | Change | Gain by itself |
|---|---|---|
| [A survey after each late timer](bugs/bug-Q59-starved-machine-never-ends-its-survey.md), whose echo waited behind replay | The echo waits only for urgent blocks. | In the simulation a new peer gets in within 0.5 s, while blocks wait for 1.5 s. |
| A callee's next turn, and the review of held calls, waited behind replay. | They use the lane of calls. | Not measured alone |
| [A busy server fetched all its peers' pages](bugs/bug-Q56-busy-server-chases-pages.md) from each contact. | It pulls blocks. | 23 pages against at most 2, in the simulation |
| A returning depot was overdue until it had its whole roster, so its calls went to links. | It counts on a parent that tells of a head. | Not measured alone |
| A returning machine held its roster back for 2 s, so that pages went first. Its parent lacked those pages too. | No wait within 1,024 blocks. | See below. |

## At full size

`depots-reconnect` ran alternately on a quiet host of 32 EPYC cores. 0608ffe2 has the first four rows, and the round's changes to calls.

| | Late, of 109,592 | Of those, to the busiest server | Recovery at p99, s | Processor time, s |
|---|---|---|---|---|
| 0.10.0 | 265; 448; 160 | 262; 441; 156 | 9.6; 9.5; 10.1 | 2,907; 2,481; 2,396 |
| 0608ffe2 | **1,190; 1,188; 738** | 1,158; 1,137; 702 | 9.5; 7.7; 7.3 | 2,478; 2,250; 2,476 |
| 0.10.0, in a second comparison | 830; 33; 681 | 829; 28; 675 | 10.4; 7.4; 8.9 | |
| 04e54a9f, with the change below | **1,257; 2,348; 972** | 1,217; 2,129; 863 | 9.2; 12.9; 9.7 | |

That server is in a depot that returns, and the late calls are due in the next 9 s. The small scenario does not cut its busiest machine, which is why the traces missed it.

A small run was then made to cut that machine's depot, with about 38 calls a second to it. One run of each:

| The server | With the wait of 2 s | Without |
|---|---|---|
| Has its whole roster after about | 3 s | 1.5 s |
| Pages fetched meanwhile | 119 | 42 |
| Its depot's recovery at p99, s | 4.8 | 2.9 |
| Calls into the depot that took over 2 s | 14 | 2 |

**What stands in the way.** Until it is whole, the server admitted about 10 callers a second in that run. Each needs its page at the gate's head, and the gate moves only with the pages of all live peers.
At full size, 43 to 62% of the late calls had made contact within 4 s, and then waited for their first reply. On 0.10.0 under 5% had. That wait is not traced.
In the second comparison the server finished 14 to 48 calls a second from 80 to 87 s, of 215 offered, where 0.10.0 finished 88 to 196. In one run its roster was whole at 81.7 s, and 1,049 late callers had made contact within 4 s and then waited about 6 s.
So the roster does not explain it. Two suspects, from reading: a Confirm that comes during the survey after a stall is refused and not held, and `AddPeer` no longer holds the loop back while WireGuard's backlog is long.

The design that would end the need for pages is to take the changed entries as evidence. A hundred of them are the bytes of one page, and prove every slot at once.
It would also let in the honest peer that is further behind. It needs a new stored form of evidence, and was not built.

## The cost of a block

Replay took 55 µs for each update on each machine, of which signatures were 39. The library's batch is near its floor: two decompressions and about 64 additions for each signature.
Machines must check every signature, so only the seals and the roster's hashes are left to save.

- **Mobile machines took every wave.** They now take turns as leaves do: one frame and one seal in 4 s, in place of four to six. The bytes hardly change.
- **A rotation hashed its page's bindings again.** It now keeps that hash. `BenchmarkRotatingAKey` went from 15.8, 12.0 and 15.7 µs to 11.3, 11.1 and 12.5.
- **A relay walked all its links eight times for each pull.** It now walks its mobile machines once. Those walks were about a fifth of its loop. The gain was not measured.

A suspension still copies a shelf of 114 kB and rebuilds its index, which was about 3% of the machines' time in `firm-shift`.

## Streams that all lose their race

`TestOutcomeOfAFaultInMidDownload` with a frozen root takes 15 to 16 s, and in some runs 21 s. Commits that have nothing to do with downloads move a seed from one to the other.
In the slow run that was traced, four children of the frozen root began streams within 2.3 s. `Offer.race` stops a stream that is not twice as quick as the others, so all four stopped. The line then stood idle for 3.2 s, until the other root began. **That is not fixed.**

## Wrong guesses

- **That only an echo asks for a front with no pages.** Answering those with nothing saved a relay's bytes. Signers and replicas ask in the same way for proof of a later head, so restored servers could seal a rival block.
  `TestV1EvidenceKeepsRestoredServersFromSealingARival` found it, and no release had it. The simulations had not been run before that change went in.
- That storing evidence for each page was a large cost. It was 0.2% of the profile.
- That replay could move off the loop. A machine with its own processor waits 4 ms for it at most, so only the lab would have gained.
