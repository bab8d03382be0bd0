# Figures for commands, the API, tunnels, relays and names

These measurements stood beside their subjects in the users' manual until commit 641ff2f8. The manual was then cut to what an operator needs, and they were moved here unchanged, each with its method.

## Commands

Whole commands, in ms, measured before 0.6.0 changed the start of signers, receipts and the agent's first roster: medians of 3 runs on a shared 32-core Intel Xeon VM, with 3 replicas and 12 signers. The log holds 7.5 updates
a machine, and the network seals ten admissions a second meanwhile. The fleet is in the log, and only the machines under test run.

These grow with the fleet:

| Command | 400 machines | 4,000 | 40,000 | 400,000 |
|---|---|---|---|---|
| `signer run`, `replica run`, until ready | 50-71 | 72 | 163-167 | 1,112-1,180 |
| `agent run` of a machine that has joined | 26 | 44 | 44 | 65 |
| `join` | 43 | 43 | 58 | 180 |
| `rotate` | 28 | 28 | 27 | 53 |
| `show` or `list` by the start of a key | 13-14 | 14-19 | 39-49 | 323-374 |
| `list` by depot or pattern | 14 | 14 | 18-27 | 57-127 |
| `list` by the busiest signer | 14 | 23 | 77 | 583 |
| `list` of all, as a table, JSON or CSV | 22-23 | 38-50 | 182-200 | 1,399-2,039 |
| `fleet --cached`, with every machine silent | 15 | 15 | 19 | 106 |
| The overview of `dashboard`, likewise, fetched and not drawn | 12 | 13 | 28 | 176 |
| `revoke --csv --dry-run` of a tenth of the fleet | 17 | 25 | 84 | 628 |
| `signer remove --dry-run` or `remove`, of the busiest signer | 14 | 13 | 15-17 | 38-39 |
| `revoke-keys --dry-run` of it, from the middle of the log | 15 | 25 | 102 | 756 |
| `export` | 59 | 507 | 3,374 | 31,782 |
| `audit` | 220 | 1,071 | 7,261 | 64,816 |

The last two ran once at 400,000. All others take the same at every size:

| Command | ms |
|---|---|
| `demo` | 2,973-3,139 |
| `signer passphrase`, which is slow by design | 1,137-1,166 |
| `stop` | 72-74 |
| `apply` | 41-45 |
| `revoke`, which also has a quorum confirm its head; at 40,000, on an EPYC VM | 59 |
| `sign`, `leave`, `ping`, `approve`, `proposal wait`, `token withdraw`, `signer refill`, `enable`, `disablement replace`, `doctor`, `agent run` of a new machine | 15-31 |
| Every other command, and `show` by name or whole key | 9-18 |

`list --token` reads the block that admitted each machine, so `--depot` or `--signer` shortens it. The signer works on meanwhile.

The figures for queries leave out confirming the head. That adds 1 to 2 ms on one host (an EPYC VM, 12 signers), and between hosts a
round trip from a replica to the signers, or two from a signer.

Changes of signers, replicas and policy were timed with `--dry-run`, and the `fork` commands with nothing to act on.
`fleet` without `--cached`, and `--wait`, take as long as the machines do to answer. `fleet` takes about 5 s if one is silent.

```console
$ go test ./e2e -run '^$' -bench 'Commands/^(400|4000|40000)$' -benchtime 3x
$ go test ./e2e -run '^$' -bench 'Commands/^400000$' -benchtime 3x -timeout 1h    # needs 15 GB of disk
```

## The HTTP API

Each row is from one run of `CGO_ENABLED=0 go test ./e2e -run none -bench API -benchtime 1x`. The callers, 3 replicas and 12 signers shared 8 cores of a busy EPYC host, and no agent ran. Times are medians of 15.

| Machines in the roster | 400 | 40,000 | 400,000 |
|---|---|---|---|
| From a request on an open connection to the denial leaving the signer, ms | 1.2 | 1.4 | 2.7 |
| The same from socket to socket, without the benchmark's own work | 1.0 | 1.0 | 2.5 |
| The same from starting `meshlock revoke --yes`, ms | 13 | 13 | 12 |
| From the request to the answer, with the reason saved, ms | 24 | 29 | 27 |
| Single revocations a second, by name: 3,000 of them, or 330 in the smallest roster | 492 | 494 | 599 |
| From a block's proposal to its event at a follower, ms | 10 | 14 | 12 |
| Events a second when catching up, over HTTP | 71,000 | 90,000 | 126,000 |
| The same by `log --after 0 --json` | 36,000 | 63,000 | 88,000 |

## Throughput

One iperf3 stream between two agents with TUN devices runs at 4,711 Mbit/s (4,088 to 5,730), with no retransmission. That is the median of five runs of 8 s on 8 cores of a busy EPYC VM, by `e2e/outside/machines/time-a-stream`.

For userspace networking, the table has one TCP stream between two ends in one process, on a busy 32-core EPYC VM. Medians of seven
alternating runs, with the range, in MB/s:

| Device | Cores | Bare wireguard-go | meshlock | Ratio |
|---|---|---|---|---|
| Userspace | 32 | 75 (68-83) | 214 (154-237) | 285% |

Bare wireguard-go sends packets of 1,420 bytes here, and meshlock of 1,200.

```console
# go test ./internal/edge/tunnel -run - -bench Throughput
```

An agent that listens on a loopback address, as in the demo, sends one datagram at a time and is slower.

## Relays

| Path | First reply of a cold pair, in round trips between sites | One TCP stream, Mbit/s |
|---|---|---|
| Direct, to a public machine | 3.2 to 3.5 | 3,904 (3,264 to 4,247) |
| Direct, from a public machine to a hidden one | 3.6 to 3.8 | |
| Direct, through two NATs | 4.1 to 4.7 | |
| Relayed by UDP | 6.2 to 6.4 | 3,550 (3,315 to 4,069) |
| Relayed, with an end without UDP | 14.3 to 22.8 | 1,199 (1,139 to 1,374) |

Both columns are from network namespaces with Linux's NAT, on a busy host with 32 cores. The first is two runs of 37 pairs, with 50 ms between any two sites.
In simulation, a callee without UDP takes 22 round trips until the relay has seen that of its depot, and 13 from then on.
The second column has no added delay, and is the median and range of three alternating runs of 4 s, with the contact made on links.
[Later figures](contact-in-datagrams.md#measured-again) cover the same paths.

## A revocation on a slow uplink

The kernel queues at most 256 KiB of WireGuard's datagrams, and those still leave after a revocation. On an uplink of 2 Mbit/s with a deep queue, in ms
from the start of `revoke`, as medians of three runs on a busy 32-core EPYC VM:

| Traffic to the revoked peer | WireGuard has let go of it | The uplink is empty | A new caller is answered |
|---|---|---|---|
| None | 21 | 22 | 40 |
| A UDP flood | 32 | 589 | 591 |

```console
# go test ./e2e/hosts -run - -bench SlowUplink -benchtime 1x
```

## A machine that everyone calls

One agent on a 32-core EPYC VM with 20,000 open files, called from another process. A call is a link, a contact, WireGuard's handshake and a ping, and costs 1.5 to 2 ms.
Medians of three runs, with the range, from the 4th to the 10th second:

| Cores | Calls a second | Served a second | Until new calls take under 0.25 s again |
|---|---|---|---|
| 1 | 650 | 663 (647-672) | 0 s |
| 1 | 1,950, dialling again as agents do | 724 (667-747) | 0.6 s (0.4-0.6) |
| 4 | 2,000 | 1,822 (1,750-1,837) | 0.5 s (0.3-0.6) |

A lobby that is full sheds callers early, and they dial again sooner. With half the room, the second row is 555. So give a busy machine a high limit on open files.

```console
$ go test ./internal/role/agent -run - -bench 'Rush$' -benchtime 1x -cpu 1 -calls 1950 -links
```

## DNS names

Among 400,000 machines a look-up takes 21 µs (20 to 28 in three runs on a busy EPYC VM), and 49 µs at the 99th percentile (44 to 74).
That leaves out the DNS packet's way, and any wait for the agent's event loop. The first look-up after a start takes 10 ms, to build an index of 1.2 MiB.

```console
$ go test ./internal/role/agent/gate -run - -bench LookUp
```
