# 0.9.0 on 20 hosts

## The questions

One host runs a fifth of `firm-day`, and cannot hold the rest. So only more hosts can answer these:

1. How far is `firm-day` from the floor with all 300 depots behind six relays, and which stage makes the gap?
2. Do `peak` and `firm-peak` still collapse with 40,000 machines, as 0.8.0 did?
3. The first loan showed machines that lacked the last block for up to 54 s, and no run on one host does. What do they wait for?
4. Does `firm-tenfold` keep its promises, and how far is it from the floor? One host holds a sixty-fourth of it, so this takes 64.
5. With the faults from those loans mended, do `firm-peak`, `peak` and `cold-storm` meet their targets at full size?
6. Where does the time go in `peak` and `cold-storm` at full size? And do `real-day` and the three failures keep their promises there? One host is starved by any of them, so its profile shows only that.
7. What are the final figures, with the floor on the same hosts, three times alternately?

## What the first five loans showed

One run each, with disks in memory. The hosts are shared virtual machines, whose traffic goes through tunnels on their own cores. Times are `enforced_ms`, as p50 / p99.

| Loan and commit | Scenario | meshlock | Floor | Promises | Other |
|---|---|---|---|---|---|
| 1, 4f6dd381 | `firm-day` | 76 / 180 | 51 / 92 | 1 late | Seals took up to 55 s. The lab had the two faults below. |
| | `steady` | 28 / 95 | 19 / 68 | Kept | Seals took up to 27 s. 31 ms of processor a machine. |
| | `firm-peak` | | | | No record: the lab never finished its survey. |
| 2, a9ae3f99 | `firm-day` | 60 / 102 | 52 / 91 | Kept | The run's first revocation had 136. |
| | `steady` | 23 / 87 | 13 / 39 | Kept | Seals took up to 27 s. 27 ms of processor. |
| | `firm-peak` | 82 / 376, max 13,066 | | **1.5% late** | Recovery 13 s |
| 3, 145c2292, 64 hosts | `firm-tenfold` | 166 / 1,456 | 91 / 265 | **P2 broken in 0.8% of checks; 2.8% late** | Recovery 112 s |
| 4, 89f1d058 | `firm-peak` | 83 / 352, max 11,829 | | **0.5% late** | Recovery 8.2 s |
| | `peak` | 736 / 9,314, max 63,341 | | **P2 broken in 2.7%; 17% late** | Recovery 87 s. Single revocations had 104 / 2,490. A machine dialled 9 times and received 1.8 MB. |
| | `cold-storm` | 32 / 179 | | Kept | Rosters took 4 s at p50 and 45 s at most. |
| 5, 0769f601 | `peak`, profiled | 941 / 24,723, max 99,942 | | **P2 broken in 12%; 40% late** | A machine took 314 ms of processor and dialled 15 times. |
| | `cold-storm`, twice | 44 / 294; 44 / 268 | | Kept; **1 late** | The last roster took 46 and 51 s. Both runs failed the lab's check of its own record, by a transfer that had not begun when it was revoked. |
| | `split-view` | 50 / 940 | | Kept | Single revocations had 39 / 338. |
| | `failover` | 42 / 171 | | Kept | The slowest receipt took 1.3 s. |

**Two faults of the lab.** Every relay and the whole data centre lay on the last host. And a stream from behind NAT showed its host's address, so parents did not know their depot's machines and sent them no datagrams.
Runs between loopback addresses hid both.

**One fault of the product.** A parent calls the machines that should have links to it. It told links apart only by address, so where machines share one, a single missing machine had it call them all.
A called leaf pings its parent. The parent answers with the blocks that it was holding for the leaf's turn, and counts them as sent. The leaf had not asked for them, and dropped them.
Under load the next block mended that, so it showed only after the last block. Lost timers, a spent budget and a lease of 90 s were all guessed first, and all wrong.
A dump of the stuck leaves showed that they had all spoken at the same moment, which pointed to the calls. `TestALeafKeepsTheBlocksThatAnswerItsPing` fails without the fix.

**The tail is the slowest hosts'.** In the second `steady`, half of the 40 processes had a p99 under 57 ms, and the two on one host had 140 and 155. Other tenants took up to 39% of a host's time in the first.
The floor's own p99 moved from 68 to 39 between two loans. So a ratio needs both programs on the same hosts, several times.

**At 400,000,** each host holds 6,250 machines, and even the floor is bound by the processor. The processes with a p99 over 3 s were nearly all on three hosts.
Two of those lost half of their time to other tenants. The third holds the largest depots, and why it stayed slow is not traced. Most other processes had about 120 / 450 throughout.
So the fleet has no slack at that density, and a host that is short of time falls more than a minute behind.

**`peak` is slow on every host,** so that is the product and not a neighbour. It is eleven times quicker than 0.8.0's 103 s on a similar morning, and nine times over its target.
`cold-storm`'s last rosters are no quicker than 0.8.0's 38 s.

## Where the time goes in `peak` and `cold-storm`

**`peak` needs all the processor time that the hosts have.** Its machines used 12,450 processor-seconds, and 160 cores have 12,800 in the 80 s of load.
Even the quickest hosts were fully busy for 20 s after the burst of joins, and for 10 s after the mass revocation. About half of the hosts stayed full until after the load had ended.
A third of each host's time was the kernel's, where the machines' own system calls explain about a tenth. The rest is probably the hosts' packet tunnels.

| The machines' work | Share |
|---|---|
| Signatures of blocks, seals and denials | 20% |
| System calls | 9% |
| Allocating, and collecting garbage | 15% |
| Offering fetched chunks to neighbours | 4.5% |
| The copy in `/run` | 3.6% |
| Answering pings | 3.5% |
| TLS handshakes; WireGuard's | 2.8%; 2.5% |
| Hashing roster pages | 2.5% |

The rows overlap a little. No single cost explains the collapse, so no single change ends it.

**`cold-storm`'s tail is four depots.** In the profiled run, every other depot had all its rosters after 10.2 s. The four largest took 33 to 48 s, and each of those lies across two hosts.
Their machines fetch from each other as on a LAN, 2.3 MB each. That is gigabytes through a tunnel that carried 200 MB/s with one stream and nothing else to do, while the hosts' cores were half idle.
So the miss is probably the lab's layout. No run with each depot on one host has confirmed that, since the largest depot does not fit on one.

**A false warning.** Both scenarios logged that a source's head was "on another branch", where the log had never forked. A machine's head had moved between its request for pages and the manifest.
It then fetched an older roster, and rightly refused it. One host did not show this, and a build that logged the heights found it in one run here.
`TestPagesOfAHeadThatTheMachineHasPassed…` fails without the fix.

## The final loan

Commit 7ef5d659. meshlock and the floor ran in turn. Times are `enforced_ms`, as p50 / p99.

| Scenario | meshlock | Floor | Promises | Other |
|---|---|---|---|---|
| `firm-day` | 68 / 145; 69 / 143; 70 / 129 | 59 / 137; 56 / 242; 53 / 173 | Kept | First revocations had 113, 153 and 112. A machine took 49 to 52 ms of processor. |
| `steady` | 35 / 217; 34 / 100; 34 / 97 | 19 / 123; 19 / 142; 19 / 115 | Kept | 32 to 33 ms of processor |
| `real-day` | 90 / 141 | | Kept | |
| `signer-removal` | 36 / 115 | | Kept | |
| `firm-peak` | 109 / 675, max 20,152 | | **5.3% late** | Recovery 29 s |
| `peak` | | | **No report** | A worker was killed after the load, presumably for lack of memory. |

**These hosts were slower and noisier than those of loan 2.** The floor's own p99 nearly doubled in `firm-day`, and tripled in `steady`. So meshlock's p99 came out below the floor's, which shows only that the hosts set both tails.
The medians are steadier: meshlock takes 1.24 times the floor in `firm-day`, and 1.8 times in `steady`.
`firm-peak` is ten times as often late as in loan 4. On one host it has not got worse, so the hosts are the likelier cause, but the older build was not run beside it here.
