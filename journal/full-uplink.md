# A full uplink stayed full

In `full-uplink.json` on 0.6.0, 1,417 of 7,661 exchanges were late, all with the largest depot (about 640 machines, 375 kB/s each way), and a sealed revocation took up to 53 s.
**It is better, and not cured.** Throwaway builds counted bytes by the reason for which each link was dialled. The host was shared, so the lab's counts are rough.

## What tips it

Not the reboot: the queue is empty again by 20 s. At 25 s the 100 machines that are to be revoked start their transfers, 50 packets a second each, whatever comes back.
About 41% of those cross this line, which is 290 to 400 kB/s, on top of the usual 170 to 250. The queue then holds 0.5 s each way and loses packets.
A first exchange takes five round trips: TCP, TLS, the greeting, WireGuard and the payload. That is about 5.5 s before any loss.
So exchanges that are due from 25 to 31 s can be late whatever the machines do. The workload was left as it is.

## What kept it full

Out of the depot, 15 s after the transfers had ended, on 0.6.0:

| kB/s | Cause |
|--:|---|
| 236 | Errands to keepers, at over 500 dials a second |
| 84 | Contacts that were begun again |
| 24 | First contacts |
| 9 | Rotations that tried every replica |
| under 5 each | Surveys, doubts, gossip's trials, standing links that were replaced, fills |
| 3 | Payloads |

Taking the errands out changed nothing (1,443 late). Nor did a want that lasts longer (1,414), or a longer rest before a silent peer is dialled (1,411).
Each cause that was removed left its room to the next:

1. A contact's 4 s ran from the dial, so on a slow line each was paid for and then closed.
2. Slow contacts stay open, and became links for news. Each carried every denial and mark, and each callee fetched the blocks that its depot lacked. Late blocks kept more denials open.
3. A root that was downloading passed over its own child, which had the blocks.
4. A machine with a newer checkpoint fetched the page of every denied slot, which was the whole roster.
5. The tunnel released 16 stale packets after each slow contact, and each drew a reply.

## Each change

`sim/traffic/full_test.go` has such a line, with 50 calls a second. Other traffic fills it for 8 s, during which 100 machines are revoked. These are calls that took over 4 s, on three to six seeds.
The groups began from different trees, so compare only within one.

| | Late calls | Clears |
|---|---|---|
| With the errands and cause 1 gone | 1,035 to 1,118 | never |
| Only cause 5 removed | 773 to 853 | never |
| The next six together | 93 to 115 | in 3 to 5 s |
| all but: the callee is patient too | 149 to 241 | |
| all but: no new denials on a contact | 152 to 210 | |
| all but: only the last second's packets are held | 193 to 232 | |
| all but: the greeting goes before the mark | 123 to 246 | |
| all but: no blocks from a contact while there is a source | 116 to 178 | |
| all but: no marks on a contact that has passed | 107 to 142 | |
| 200 machines and a reboot, before and after cause 3 | 101 to 162; 89 to 113 | |
| 60 machines, before and after cause 4 | 81 to 356; 79 to 158 | |

The simulation has no tunnel, so cause 5 is an assumption of its model. In one pair of the lab's runs it gave 600 late against 1,209.
Limiting how many blocks a contact may fetch gained nothing more. The test fails on 0.6.0 in each of its four cases.

| Now | Slowest denial | Slowest head | Dials a call | Calls in time during the overload |
|---|---|---|---|---|
| 8 s of overload; 10, 60 and 200 machines | 1.3 s | 6.4 s | under 1 | 91 to 96% |
| The same on 0.6.0 | 1.5 s | 12.9 s | 1.4 to 1.6 | 59 to 70% |
| 30 s of overload | 0.9 s | 12.4 s | 1.0 | 61% |
| The same on 0.6.0 | 1.0 s | over 60 s | 2.6 | 13% |

**The long case misses its limits** of 15 s for a head and 5 s to clear. They were widened to 30 s for a while, and are back. The test reports the miss as a skip, and fails with `-known-misses`.
On 12 seeds the slowest head takes 13 to 22 s, and the slowest call that begins 5 s after the overload takes 3.5 to 7.8 s. A trace of one seed shows two causes, and neither is mended:

- A root's stream loses packets like any other, backs off, and then carries less than the 2.4 kB/s of blocks that are sealed. Only heads that travel outside a stream could go first.
- While that stream stalls for over 2 s, W2 frees the depot to ask elsewhere. Each machine that a signer has a link to then pulls the same 40 kB. Those answers crawl, and nothing takes them back once the tree has delivered.
  When the overload ends, about 35 arrive at once and take 250 to 300 kB/s of the line's 375, for 9 s. A pull that can be withdrawn, or is answered in parts, would end that. The same may be what keeps the lab's line full.

## In the lab

| Seed | Late, of about 7,650 | When | Slowest sealed revocation |
|---|--:|---|---|
| 36 | 47 | 25 to 31 s | 4.6 s |
| 2 | 1 | 27 s | 6.1 s |
| 1 | 1,612 | from 25 s to the end | 19 s |
| 3, on an overloaded host | 2,018 | from 17 s to the end | 31 s |

Seed 1 puts the busiest peer in that depot, and failed on a calm host too. Once the line is full there, twice as many contacts are made as exchanges, since both ends take a
slow session for a silent one. Resting 5 s after a contact gave 813 late against 1,014, in runs of 50 s, and did not clear the line. It would also delay finding
a peer that has restarted, so it was not kept. It was not tried again after contacts stopped asking twice for one proof, which took their pages from 140 kB/s to under 30.
Silence is now measured in the path's own round trips, as the contact and the first handshake showed them. By itself that halved the contacts, and seed 1 was still late 1,404 times and stayed full.
So the second contacts were a symptom, and what keeps that line full is not known. In the same runs seed 36 was late 47 to 80 times, seed 2 once, and seed 3 on a calm host 369 times.

On ten hosts, seeds 211 to 213 were late 114, 1,006 and 159 times, and 0.6.0 was late 1,911 and 2,429 times on the first two.
`thin-link.json` fails there on both versions, since each host gets a tenth of the line. The root's block then outlasts the 20 s hold. We take it to be the same fault as in the long case, without having traced it: pulls that cannot be withdrawn.

## Not done

- **A cap on a machine's dials.** The first burst leaves before any is known to be slow, so the cap would be fixed, at about eight. A server with 300 peers would then need 15 s after a rotation.
- **A smaller handshake.** A contact costs about 1.7 kB each way. The dialler's credential is in it twice.
- **A kinder network.** The lab does not charge for closed connections. But once its queue is long, a stream has one packet in it at a time even if none is lost, which is less than TCP would get.
