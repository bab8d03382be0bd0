# Narrow paths

## The problem

On 0.5.0, TCP over the mesh fell to 0.01 MB/s on any path below 1,480 bytes. The kernel refuses a batch of datagrams that are
larger than the path, with EMSGSIZE, where it would have fragmented a single one. Where ICMP is dropped nothing large arrives at all.
Reading the other sockets showed that links have that second fault too: Linux does not probe a path by default.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Send singly after EMSGSIZE | Needs ICMP, and fragments outside the tunnel, which firewalls drop. |
| An MTU of 1,200 | One line, but QUIC needs 1,228 and forbids fragments. Programs that worked on 0.5.0 would stop, on every path. |
| Probe each peer's path, and use 1,420 where it fits | Costs nothing on an ordinary path. But a connection fixes its segment size in its first packet, before a probe is back, and a path can narrow later. That takes timers and state for each peer. |
| **Keep the MTU, lower the segment size in each SYN, and split the rest inside the tunnel** | Chosen. It has no state, and one upgraded end is enough for TCP. |

Links set `TCP_MAXSEG`, except on loopback. Probes are 64 bytes at most.

## What it costs

One stream, `-bench Throughput`, on a 32-core EPYC VM that was busy with other work. MB/s, medians and ranges of five alternating runs:

| Device | Cores | 0.5.0 | Now | Change |
|---|---|---|---|---|
| TUN | 32 | 587 (314-629) | 536 (350-612) | -9% |
| TUN | 2 | 455 (261-616) | 406 (218-537) | -11% |
| Userspace | 32 | 221 (179-269) | 160 (88-193) | -28% |

There are 19% more packets. Seven more runs, with the new teardown and on a busier host, gave -1% (411 to 406) and -20% (433 to 345) for TUN.
Userspace gave 192 before and 158 after, and 214 once gVisor's own segmentation offload was switched on, so that stays on. Three transfers each
through a queue of 10 Mbit/s, and with 2% loss, showed no harm from it.

Where the wire is the limit, real agents took 1 to 4% longer, at 100 Mbit/s and at 1 Gbit/s, in two runs timed to 0.2 s in 5.7.
A packet of 1,201 to 1,420 bytes that is not TCP becomes two; that was not timed.

## With 0.5.0

With real agents on a path of 1,280 that dropped ICMP, 10 MiB crossed in 0.2 s in each direction between 0.5.0 and the new one.
A ping of 1,420 bytes was answered by a new agent, and not by the old one, which does not split its reply.
