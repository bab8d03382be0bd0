# Why exchanges were late in the peaks

After [the collapse was mended](peak.md), `peak-fifth` and `firm-peak-fifth` still broke P6, and receipts took 12 to 31 s at p99.

## Method

A temporary patch logged every dial, frame and contact datagram of every machine. Late exchanges were grouped by what had just happened to their two ends, and a few of each group were read line by line.
Those runs were scaled down, and shared a host whose load was 60 to 260. Some got a third of their cores. That made their times useless, but it showed which mechanisms feed an overload.

## Causes

| Cause | How it showed | Change | Its own gain |
|---|---|---|---|
| **Silence sent a caller to links**, through one relay after another. Each link made the next answer slower. | 74,000 dials to relays for 25,000 exchanges, and no recovery | A relay confirms a call and says whether the callee's depot has UDP. A call that is only slow gets one link at a time. | Not separated. A quarter run with the other changes of that commit had 2,400 dials for 12,800 exchanges, on a less busy host. |
| A callee dialled the relay again for each repeat of a ring | Three links for one ticket | It answers a ticket once. | Not measured |
| **A lost response of WireGuard's was never sent again** | 3 s of silence after a finished contact | A copy of the initiation gets the same response. | A round trip in place of a new contact, in a test |
| **A caller dropped its circuit while the callee still sent on it** | Payloads arrived, and replies did not | It hears the circuit until that closes. | A gap of 2.2 s to under 0.5 s, in simulation |
| One caller's proof gave the callee a checkpoint without pages | Every later caller was sent to a link, and waited there | A machine that is only a few blocks behind judges by the head that it has. | 1.0 s to under 0.5 s, in simulation |
| **A busy callee declined callers until they dialled** | 900 links in its first second, and 600 contacts a second after that | It tells them to wait, and serves them in order. | Half of `rush-small`: 2,062 late to 81, one run each |
| In the lab no address looked public | Every call to the data centre also rang a relay | The lab tells agents its ranges. | Not measured. Real networks never had this. |
| A replica counted the whole fleet's newcomers as one crowd | After one slow step, a join could wait 35 s | Crowds are by depot, and the wait follows the slowness. | Not separated |
| A newcomer waited for a depot that was off or behind | 12 s for proof of an admission that took 0.4 s | After 1 s it takes pages from its replica. | Over 10 s to under 2 s, in simulation |
| **Storing evidence rebuilt every page that it proved**, at each write | 15% of an overloaded fleet's processor time, all on the machines that were behind | A proof that had room is not replayed. | Not separated |

## A depot whose roots fail

Of depots that lose a quarter of their machines, 6% lose both roots. The times are to the first reply, in simulation.

| Fault | Before | After |
|---|---|---|
| Both roots freeze | 7 to 12 s | 3.3 to 4.3 s |
| The callee's two parents freeze | 11 s | 0.6 s |
| The depot changes its line | 16 to 25 s | 3.1 to 4.1 s |

Ranks 2 to 7 now hear a beat each second, inside the depot. **That departs from T5**, by which only roots pay for being callable. Nothing finds a frozen root within P6's 5 s without a beat or a standing path.
A change of line was noticed only on the link to a replica, so it took about 30 s while every replica was dead. Since 52c06683 that case takes 2.3 to 3.6 s, whether the replica has crashed, frozen or lost power. Pinging the relays every 2 s would cost each root an estimated 26 MB a day.

## Results

Each row is one run at full size, on 32 cores with nothing else of ours, and with the scenario's own seed. The commits also differ by other work of the same hours. Times are in ms.

| Scenario | Commit | P6 broken | `enforced_ms` p99 / max | Recovery max | Join receipt p99 | Processor |
|---|---|---|---|---|---|---|
| `firm-peak-fifth` | 9e08f9e5 | 114 | 374 / 10,199 | 5,283 | 2,582 | 206 |
| | df503e20 and a few later | 14 | 440 / 11,255 | 5,062 | 1,689 | 196 |
| | addb5832 | 62 | 432 / 10,166 | 6,713 | 1,720 | 185 |
| | The last | **6** | 380 / **8,699** | 5,431 | 1,586 | 184 |
| `peak-fifth` | 9e08f9e5 | 27,537, and P2 | 6,471 / 121,110 | 156,631 | 108,134 | 534 |
| | df503e20 and a few later | 2,412 | 4,739 / 34,471 | 42,532 | 3,608 | 239 |
| | addb5832 | No end in 260 s | | | | |
| | The last | **8,421, and P2** | **6,950 / 43,188** | **69,992** | 6,991 | 285 |
| `rush-small` | 9e08f9e5 | 4,247 | 358 / 664 | 8,130 | 425 | 58 |
| | df503e20 and a few later | 4,389 | 333 / 1,278 | 6,684 | 799 | 56 |
| | addb5832 | 2,703 | 232 / 2,375 | 6,152 | 110 | 52 |
| | The last | **3,048** | 194 / 2,830 | 4,481 | 126 | 53 |

"The last" is 07de2de3 with "Open no link to compare heads while the machine's own work is late". The virtual processors waited for their host for 82, 3, 1,669 and 101 s in the four runs of `peak-fifth`.

- **`peak-fifth` is not mended.** It falls behind at the burst of joins and does not recover while the load lasts. All four runs are much worse than an earlier one on 790759f8 or near it, on another host (99 late, 191 ms). Whether the host or a regression explains that is not known. In a starved half-size run, evidence took 15% of the processor time, collection 15%, signatures 13% and chunks 9%.
  A last half-size run (7ff692ea, on 16 cores of the other host) recovered in 27 s: 123 of 39,637 late, P2 kept, p99 3,215, max 14,909 and 180 ms. Its slow exchanges were mostly in the bursts after 26 s. Signatures took 23%, system calls 10%, and the store 5% where it had taken 21%.
- **`firm-peak-fifth`**: the late exchanges were due around 32 to 36 s, when crashed machines return and two relays freeze. Neither they nor the worst `enforced_ms` were traced.
- **`rush-small`**: every late exchange goes to the one machine that 1,460 calls a second are for, in the first 10 s. At half size its loop was mostly waiting for the lab's scheduler.

Three smaller mixes of 900 to 1,200 machines kept every promise, once each: relays that freeze again and again, with a quarter of the depots without UDP (used for tracing);
three large depots with frozen parents and a withholding coordinator; and 200 small depots with crashes and no replica. Their `enforced_ms` p99 was 167, 1,650 and 446.

## Wrong guesses

- **That a longer wait before links would be enough.** With a lead of 2 to 4 s, a starved fleet still made 87,000 dials. The number of links for each call had to be bounded too.
- **That a crowd's wait could be four times its slow step.** It halved the slowest of 350 joins in a simulation with an unbounded queue. Behind a bounded queue a step is never much slower than 2 s, and `thin-link` collapsed. The wait now grows with the square.
- That a repeated ring comes within a second. With one of three relays frozen it does not, so a root never dialled the callee.
- Sending a response again made copies common. By its source, two of WireGuard's workers can each take one, so the tunnel now drops copies.

## Not built

- **Parents that do not shift with ranks.** Choosing them by a hash would halve the dials after a root is revoked, by estimate. Agents of 0.8.0, calls and the denial's way through a depot all go by rank.
- **A contact's datagrams carried on a link**, for ends without UDP. That would take about 8 round trips where they now take 13.

## Is `peak-fifth` worse than it was?

No, and its tail is no better. 790759f8 and 7ff692ea ran alternately on one host of 32 cores. Times are in seconds.

| | 790759f8 | 7ff692ea |
|---|---|---|
| Checks of P6 broken | 22,508, 236, 1,669 | 2,480, 203, 290 |
| P2 | Broken, kept, kept | Broken, kept, kept |
| `enforced_ms` p50 | 2.25, 1.12, 1.37 | 0.86, 0.78, 0.84 |
| `enforced_ms` p99 | 16.58, 3.76, 4.43 | 3.74, 4.62, 3.98 |
| Single revocations, p99 | 12.27, 1.09, 1.84 | 1.63, 2.19, 1.65 |
| `recovery_ms` p99 | 53, 19, 24 | 32, 20, 21 |
| Receipts, p99 | 35.8, 13.7, 15.6 | 10.5, 4.9, 5.5 |
| Processor time of a machine, ms | 417, 214, 221 | 258, 207, 213 |

Each commit's first run also generated its history, and other tenants took 82 processor-seconds from the very first. The runs of one commit differ as much as the commits do, so the single runs above show little.
