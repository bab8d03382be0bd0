# Loss, NAT and traffic relays in the lab

## The problem

The customer's depots are each behind a NAT, on links that lose packets. The lab had neither, so NAT traversal had nothing to be built against,
and no latency figure included a retransmission. It also had no way to tell the network's delay from the product's.

## NAT

| Option | Why not |
|---|---|
| Network namespaces and Linux's NAT | They need root, and a worker holds 1,600 machines of many depots. The kernel check covers real NAT at a small size. |
| A firewall on unique addresses, as `outbound_only` is | It has no ports to observe and no shared private range, which are the two things that traversal gets wrong. |
| One socket for each mapping | It needs open files in proportion to the pairs, and ports that other processes cannot work out. |
| **Translate in the socket wrappers, with the outside ports in four bytes before each datagram** | Chosen. |

An outside port names its socket by its remainder, so a sender finds the real socket with no shared state, and only the receiver's process holds the mappings.
Replicas are real programs that dial back what a machine advertises. A true private range would have sent those dials onto the host's network,
so the private range and the outside addresses are unused parts of 127.0.0.0/8. On one host a stream can then really be bound to its outside address.

The first run, with 63 machines and five depots of six behind NAT, kept P1 to P5 and broke P6 in 86 of 157 checks. 22 calls from hidden machines to public
ones failed too, which looked like a fault in the emulation. All 22 came from the depot without UDP.

## Loss

Loss is applied once for each path: by the sender of a datagram, and by the dialler of a stream in both directions. Applying it in each depot's lane
would have doubled it between two depots. A chunk's last packet waits for the timer only if nothing follows it. Deciding that from the chunk alone would
have charged bulk transfers 0.2 s for every loss of a TLS record's last few bytes. With Reno's window, a stream's rate is within a third of the
formula of Mathis and others at losses of 0.1%, 0.4% and 2%, which a test checks.

## What the first run on version 3 found

`smoke` broke P2, because the checker's model numbered token records in the wrong one of a signer's two sequences. That was the lab's fault.

It also broke P1 once, at a load of 88 on 32 cores. An intruder with a revoked key got a WireGuard handshake at least 29 ms after the target had enforced
the denial, though no payload passed. The tunnel dropped handshakes for a removed peer by its address alone, and WireGuard goes on answering the key until the teardown's goroutine
runs. That code was as in 0.8.0. The tunnel now also drops a handshake message whose MAC is under a removed key.
`TestARemovedKeyGetsNoHandshakeAtAnotherAddressBeforeItsTeardown` failed three times of three before that.

A random schedule (seed 1017) broke P2 when one command revoked three machines. Version 3 seals each denial as an update of its own, here in two blocks,
and the one receipt names the last. The checker had wanted every machine in the receipt's block. It now lets a command's other machines be in earlier
blocks, if the receipt is true of one of them and none is below what was acknowledged before the command.

## When relays arrived

The lab's NAT test then broke P1 302 times, with zero keys: handshakes that travel on a link to a relay never pass the tapped socket. The tap now sees those too.
Of 157 exchanges, 81 still got no reply, though 723 of 762 calls were joined. A delivery wakes the tunnel's reader by a read deadline, through an optional interface that the lab's sockets lacked.
`SetReadDeadline` is now part of `sockets.PacketConn`, so no wrapper can drop it. In three runs 0, 1 and 1 of 158 exchanges were late, at 5.7 s, while two of three relays had lost power.

`TestTheDelaysOfTwoServersAddUp` failed once beside other runs. By reading, the kernel's search for a socket goes by ports alone, and can find a stream between other loopback addresses. The result is now checked.
