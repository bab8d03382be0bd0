# Gossip is a datagram that prompts a link

## Problem

Every machine must compare heads with random others every few seconds, or a coordinator that withholds wins. An idle agent
has 20 MB a day, and the blocks alone take more than half of that.

## Options

Arithmetic for 40,000 machines and one comparison each 4 s; only the last was built.

| Option | Traffic a day | On one lab host |
|---|---|---|
| A TLS link for each comparison | about 130 MB | 10,000 handshakes a second, some 7 cores |
| Standing links to two partners | about 6 MB | 2 more sockets and 60 KB a machine; partners change slowly |
| A 30-byte UDP probe, and a link only if it shows a gap | about 2.5 MB | one more socket a machine |

The probe is not authenticated, because a machine holds only fingerprints of others' keys. So it is trusted for nothing:
the receiver answers or dials the roster's address for the claimed slot, never the datagram's source, and both are
rate-limited.

## The grace period

A probe often arrives while the block is on its way down the tree. Dialling at once would turn every block into thousands
of handshakes just when the host is busiest. A machine waits 0.6 to 1.2 s and dials only if it is still behind. A visit that
brings heads first stays open, so a depot that is being lied to pays the grace once, not for every block.

## Beacons only in silence

A beacon every 10 s would be about 6.5 MB a day and a seal check on every machine. A new block already shows that the
signers are there, so a beacon is made only after 10 s without one.

## Two roots

With one root a depot, a frozen replica would hold up a third of the depots for a whole timeout. Two roots on different
replicas, one also following the other, hide it completely (`TestAFrozenReplicaHoldsUpNoDepot`), for 600 links instead of 300.
