# A contact in datagrams, and the choice of path

## The problem

After [relays](relays-for-nat.md), a cold pair took 5.2 round trips directly and 19 through a relay, and two hidden machines never went direct.
Each contact also cost a TLS link and 6.7 ms of processor time. [The manual](../docs/contacts.md) describes what was built.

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

## The speed of each path

| Path | First reply of a cold pair, in round trips between sites | One TCP stream, Mbit/s |
|---|---|---|
| Direct, to a public machine | 3.1 to 3.2 | 3,904 (3,264 to 4,247) |
| Direct, from a public machine to a hidden one | 3.6 to 3.7 | |
| Direct, through two NATs | 4.1 to 4.2 | |
| Relayed by UDP | 6.2 | 3,550 (3,315 to 4,069) |
| Relayed, with an end without UDP | 6.2 to 10.2; 16.3 for its first call | 1,199 (1,139 to 1,374) |

Both columns are from network namespaces with Linux's NAT, on a busy host with 32 cores. The first is one run of 37 pairs, with 50 ms between any two sites.
The second has no added delay, and is the median and range of three alternating runs of 4 s, with the contact made on links.

## Left

- An end without UDP still takes 14 to 23 round trips, 8 of which are the wait for datagrams. Before, it took 19.
- A newcomer's first call through a relay takes the same slow path.
- A root finds its links to relays dead only about 30 s after its depot has changed lines.
