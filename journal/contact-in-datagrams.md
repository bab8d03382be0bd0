# A contact in datagrams, and the choice of path

## The problem

After [relays](relays-for-nat.md), a cold pair took 5.2 round trips directly and 19 through a relay, and two hidden machines never went direct.
Each contact also cost a TLS link and 6.7 ms of processor time. [The manual](../docs/calls.md#contacts) describes what was built.

## Signatures alone, or Noise

Both ends together, without the gate. Three runs on eight pinned cores:

| | µs | Who can read a recorded credential |
|---|---|---|
| Signatures alone (7089fafd) | 98 (94 to 104) | Anyone who has ever had the callee's fingerprint |
| **Noise NNpsk0 with signatures** | 262 (248 to 272) | Nobody |

T6 rules the first out. Noise also costs state for each unconfirmed answer, which only a holder of two current fingerprints can cause.
A relay takes a signed request, at 165 µs for the sender and the relay together. A MAC under the caller's fingerprint is cheaper, but every revoked machine could make one.

## Calls through roots, or registered machines

One simulated depot of 130, with three relays. The prototype is the commit "Compare calls through roots with registered machines". It gives each machine its own links to the relays, and does not narrow the ring to the callee.

| | Idle frames a minute at the relays | First reply | With both roots frozen |
|---|---|---|---|
| **Roots** | 56 | 225 ms | 6.0 s |
| Registered | 1,560 | 200 ms | 0.2 s |

Roots stay, since T5 forbids the cost to idle leaves. The 25 ms is the simulated LAN's delay.

## Other decisions

These were reasoned, and the rejected forms were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a direct call goes | To the probe port, which the roster has. The answer names WireGuard's port. | Guessing that port fails where it is configured. It also needs a reader on an idle machine, and a hand-over of the socket in mid-contact. |
| WireGuard's initiation | It follows the Confirm, and the tunnel holds it until the gate has run. | Carrying it inside the Confirm makes the agent wait for WireGuard. |
| Falling back | A new contact, with a hold that doubles if the direct path keeps failing | A second path that is kept warm costs every direct pair a circuit. |
| Heads and denials | The end that lacks something asks for a link, if nothing else brings it. | Under steady revocations, summaries nearly always differ. |
| Pairs that met on a circuit | A call in datagrams follows, and keeps the session. | Probing from the circuit would be a second way to do the same. |
| WireGuard's wasted X25519 | Left. It is about a seventh of a busy callee's profile. | Only a fork of wireguard-go or x/crypto removes it. |

## What failed

- **Answers first lasted 2 s.** When the seeded fleets began to use datagrams, none of 1,600 pairs connected behind a 1 Mbit/s line with an unbounded queue. Every Confirm came too late. A budget for resends halved a denial's delay there, from 36 to 19 s, but only a life of 30 s mended the contacts.
- **A machine that had just rotated called first.** It was always declined, and on a 600 ms path that round trip took an exchange over 5 s. It now dials at once.
- **A busy callee opened each call before it declined it.** On a starved host it served 96 a second. It now declines unopened. We have no clean measurement of that change by itself.
- **Confirms queued ahead of the machine's own work,** for up to 445 ms. They now take turns, but we still saw 84 to 354 ms on a loaded host.

## Results

`nat-matrix` passed 37 of 37 twice. The lab ran one tree with and without datagrams, once each, with 2,000 machines for 25 s and no events or lag. The host was busy, so the tails are rough.

| | Links | Datagrams |
|---|---|---|
| `firm-day-fifth`: exchange p50 and p99, ms | 618, 2,834 | 248, 956 |
| Relayed exchanges of 610; P6 broken | 264; 2 | 147; 0 |
| `peak-fifth`: dials for each machine | 3.1 | 0.5 |
| Processor time for each machine, ms | 60.6 | 55.6 |

That saves 1.7 ms an exchange. The profile still gives each at least 3.5 ms, of which WireGuard and the tunnel have 2.3, so the aim of 0.6 ms is missed.

`BenchmarkRush` shared eight cores with its callers, at 3,600 calls a second. In the quietest pair of runs, links served 2,122 a second at 1.38 ms each, and datagrams 3,179 at 0.87 ms.
With the host at a load of 60 to 90, the final code served 897 to 1,402 in four runs, and the callers on links crashed, in the two runs that said why for lack of file descriptors. The aim of 3,600 is not shown.

## Measured again

Contacts changed after those results, so we measured a3aa736e, and the same code with the early ring that is described below. Each run had eight pinned cores, on a host at a load of 30 to 140.
Hosts were network namespaces behind Linux's NAT. Sites were 50 ms apart, except in the runs for throughput.

| | Target | Result | Method |
|---|---|---|---|
| Pairs that connect | 37 | 37, direct wherever Tailscale is | `nat-matrix`, three runs of each build |
| Cold pairs with every server dead | 7 | 7, also after both agents restart | Its last seven pairs, three runs |
| Round trips: public; two NATs; relayed | 3.2; 4.2; 6.3 | 3.2; 4.2; 6.3, and at worst 3.4; 4.8; 6.4 | Medians of the later build, and the worst of all six runs |
| Round trips with an end without UDP | 6.3 | **12.6 to it and 14.7 from it, but 22.6 for the first calls** | The later build |
| Relayed throughput | 85% | 94%: 3,328 of 3,546 Mbit/s. The worst round gave 81%. | Medians of five alternating iperf3 streams of 4 s |
| Direct throughput | 10% more | 3,845 Mbit/s (3,671 to 3,924), against 3,125 (3,078 to 3,572) for 0.8.0 | `time-a-stream`, three alternating runs |
| Retransmissions | None | None, direct or relayed by UDP. 0.8.0 had 38,000 to 47,000. | The same streams |
| Cost of 1,000 rules | Under 3% | 1.1% of the processor time | A profile of `BenchmarkThroughput` |
| Traffic resumes after a relay freezes | 3 s | 1.82 to 1.83 s | The longest gap between pings after SIGSTOP, with two relays, three times |
| Three callers resume after a relayed machine is killed and restarted | | 1.2 to 1.8 s | The same, three times |
| A transfer resumes after a one-way block | | 1.6 s, with no flapping | `e2e/hosts/paths_test.go`, once |
| Last reply after `revoke` starts: direct; relayed; by TLS | Equal | 34 and 76; 33 and 32; 34 and 35 ms | Pings every 5 ms, twice |
| New callers a second | 3,600 | **357 to 530** | `BenchmarkRush`, three runs |

Throughput cannot resolve the rules' cost on this host. Ten pairs of runs gave medians of 551 MB/s without rules and 497 with them. Twenty more, in balanced order, gave 825 and 860.

**The rush got worse.** In three alternating pairs, 790759f8 served 614, 1,400 and 2,179 callers a second, as the load fell from 55 to 41. The newer code served 357, 530 and 481, and its own work waited for up to 1.3 s, against 0.26 s.
At a load of 80 it served 53 and 142, and one run's callers failed. The likely cause is that a busy callee now opens and queues each call, where it used to decline it unopened. We did not test that.
443b8e0b and a8af0b18 changed that queue afterwards, and did not mend it. At a load of 140 to 290, 7ef5d659 served 123, 269 and 257, against 472, 1,862 and 485 for 790759f8.

**An end without UDP sends slowly.** A stream towards it ran at 1,160 Mbit/s, with 64,000 to 71,000 retransmissions. A stream from it ran at 162 Mbit/s, with 500 to 2,900.
That looked like a regression, but it matches the host's older defence against floods, which reads 16 MiB a second from one address. We kept the defence.

## Ringing early

**This was removed,** and commit 8c1a2396 has the code. It saved three round trips in 15 for one kind of call, and needed a timer and a second way to join a circuit.

A call to an end without UDP took 15.5 round trips. By count, 1 tells the caller to use a link, 6 make the two links to the relay one after the other, 4 are the nested contact, and 4 are WireGuard's handshake and the ping.
The relay now rings such a callee on the caller's first datagram, so the two links are made side by side. That gives 12.6, and changes no format.

The first version also rang on the call with which a relayed pair looks for a direct path. An existing test caught the needless link.

Three other ways were reasoned about, and not built:

| Way | Saves | Why not |
|---|---|---|
| Send the nested handshake before the relay has joined the links | 1 | Relays of 790759f8 drop those bytes. |
| Do not wait for datagrams in a machine's first call | 8, once | Every machine would dial a link in the morning peak. |
| Carry the three datagrams on the links | About 4 | It needs a second kind of path in sessions and bridges. A new link costs 2 by itself, so this would miss the target too. |

## Left

- An end without UDP still takes 12 to 23 round trips. In the slowest calls, 8 of them are the wait for datagrams.
- A newcomer's first call through a relay takes the same slow path.
- A root finds its links to relays dead only about 30 s after its depot has changed lines.
