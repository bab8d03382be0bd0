# Removing a peer without waiting for the uplink

## The problem

WireGuard's `Peer.Stop` waits for the peer's sender, which may wait for room in the socket, and `RemovePeer` holds a lock on all peers meanwhile.
The agent called it on its only thread. WireGuard also asks for a send buffer that comes to 14 MiB, which a deep queue on a slow uplink then holds:
that goes to the revoked peer whatever the agent does, and everything else on the host waits behind it.

`go test ./e2e/hosts -run - -bench SlowUplink -benchtime 1x`: real agents, 2 Mbit/s, a flood of about 10 MB/s for 3 s before. In ms from the start
of `revoke`, medians and ranges of three runs on a busy 32-core EPYC VM. `HOSTS_BENCH_AGENT` names the binary of 0.5.0.

| Agent | Flood | `wg show` lacks the peer | The uplink is empty | A new caller is answered |
|---|---|---|---|---|
| 0.5.0 | No | 22 (19-40) | 25 (21-44) | 39 (35-88) |
| 0.5.0 | Yes | 32,878 (32,597-32,881) | 50,169 (50,167-50,266) | 50,275 (50,169-51,007) |
| Now | No | 21 (20-34) | 22 (21-35) | 40 (37-73) |
| Now | Yes | 32 (28-47) | 589 (507-599) | 591 (504-605) |

## Options

Only the last was built.

| Option | Why not |
|---|---|
| `RemovePeer` in a goroutine | Its lock stops every other peer's handshake, and packets that are being encrypted still leave. |
| Hand each send to a worker, and abandon it | WireGuard reuses the buffers, so the worker could send another packet in clear. |
| Drop all datagrams during a teardown | Every idle peer's removal would cost the others a loss. |
| A bind of our own | Repeats upstream's segmentation, coalescing and choice of source address. |
| **Check each batch at the bind, interrupt the send in progress, and stop the peer in the background** | Chosen. |

A datagram does not say whom it is for, and peers roam. But WireGuard encrypts in the buffer that we fill, so we write the mesh address just past the packet,
and read it at the bind. Removal interrupts the sockets, by a write deadline, only if that peer has a batch in hand; other peers may then lose a batch.
The sockets are found by reflection, and their buffers cut to 256 KiB. Both lean on upstream's insides, and tests fail if those change.

## What failed

A handshake that came between a removal and its successor's arrival was dropped, which the test of a clock that went back caught on two cores.
It is now kept, and answered when the teardown ends.

## Left

WireGuard still queues up to 1,024 batches for a flooded peer, and then its one reader waits, with every other peer's packets behind it. The flood above took
the agent to about 300 MB, before and after. A limit for each peer would mend both.
