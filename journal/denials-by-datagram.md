# A revocation goes by datagram, straight into each depot

## The problem

A denial went from its signer to the replicas, to two roots, and down both parents' TLS links. So it paid for a replica's site twice, a lost packet could cost
a retransmission timeout, and each machine read 2.1 TLS messages before the last one had closed its tunnel. [The roofline](roofline.md) has the floor.

The lab had a fault that would have flattered any direct path: a signer's own site delay applied only on its way to a replica. It now applies to its streams and
datagrams to machines too. Earlier figures were slightly too good for the few depots to which a signer had links.

## The design

`docs/overlay.md` has the path. These choices are not obvious:

- **Datagrams follow the links.** A parent sends one to each machine that keeps a link to it. So there is no second tree, machines that are off get nothing, and only proved readers are told.
- **Repair is unconditional and late.** Acknowledgements would be cheaper on a quick host, but on a slow one their timeouts add work just when there is no room for it.
- **Relays use their links.** A depot behind NAT already has six independent ones, from three relays to two roots.
- **One budget for forgeries.** A budget for each source fails against a forged source address. A machine whose budget is spent tells both parents, which then use the links at once.
- **Signers ping.** Without that, a depot whose first two machines are off would get nothing directly. No answer is needed: the roster's first two are the default.

## Signer to depot: standing links against datagrams

Both are in the commit "Try standing links into the depots, and a delayed second copy", with the simulation that measures them. The links were ordinary spares, which carry a mark with each wave.
A quieter kind of link would cost less than is shown here.

| | Datagrams | Links |
|---|---|---|
| One idle signer, 300 depots, a block every 5 s (simulated, with headers) | 31 messages and 3.6 kB a second | 185 and 29 kB |
| The same with 3,000 depots | 282 and 17 kB | 1,803 and 268 kB |
| 30 ms a hop and 2% loss (simulated): p50, p99, worst | 30, 60, 60 ms | 30, 60, 60 ms |
| A quarter of `wan` with 1% loss, one run each on a busy host: `excess_ms` p50, p99 | 5, 63 | 22, 130 |
| An eavesdropper sees | the machine's identity and slot, and the signer's number, as in a shout | that a signer sent something small |

Datagrams stayed. The eavesdropper's view was already allowed, but is now also to be had at a signer's own uplink.

## The second copy in a depot: at once against delayed

The delayed copy left on the spare's link after 20 to 40 ms, and so replaced both the second datagram and the repair.

| | At once | Delayed |
|---|---|---|
| 600 machines with a root and two other parents frozen (simulated): p50, p99 | 2.2, 2.8 ms | 37, 81 ms |
| Reading sockets and spreading denials, for each machine and revocation, with the background's share (one profile each of 3,000 machines) | 164 µs | 155 µs |

The saving is within the noise between runs, so both copies go at once.

## Measured

These are single runs on eight cores that other work shared, so the tails are rough. Other changes landed between "before" and "after".

| Scenario | Before, p50 / p99 ms | After |
|---|---|---|
| `firm-day-fifth` with 2,000 running, `excess_ms` | 94 / 380, on a far busier host | 19 / 87; on a busier host 28 / 144 and 31 / 157 |
| `wan` with 1,000 running, `excess_ms` | | 5 / 34; with 1% loss and a busier host 5 / 63 |
| `steady` with 10,000 running | 196 / 551 | 148 / 435 |
| `split-view`'s burst alone, 2,500 running | | 580 / 864; it was 514 / 1,952 before a burst shared its shouts |
| 1,000 of 3,500 revoked at once | | 1,265 / 7,217 |

In the quietest run of the first row, 24 of 30 revocations had a p99 of 56 to 79 ms, and the floor's is 79. The four that met a wave of blocks had 126 to 144.
In the last, the denial costs a machine 1 ms and its block 6 ms, and the block left at once. A few depots fetched neither for seconds.

A lone denial takes a machine about 100 µs until it is enforced: the signature 32, both datagrams 15 to send and 13 to read, and the rest cache misses. The repair comes later.
`BenchmarkTakeABurstOf21` gives 33 µs a denial singly and 21 together. Taking 1,000 machines in one denial fell from 1.5 to 0.66 ms and from 2,069 allocations to 47,
once the set searched the denial where it lies. Ed25519 hashes the whole list again for each approval, and only a new format could avoid that.

## Wrong guesses

- A burst was first gathered with `Post`, and then with a timer of 2 ms. Both wait behind a block that is being verified, so the second of two close denials took up to a second. `AfterProbes` waits only for the datagrams that have been read.
- Shouts looked harmless. Each made its hearers ping their links, and on a slow host a shout from abroad often came first, so that many leaves shouted in turn. They also showed a disablement secret in the clear.

## What is still slow

If both roots of a depot have only just frozen, the depot waits for other depots' shouts, about half a second. Behind NAT it waits until it has replaced them, because T5 lets no other machine keep a link to a relay.
