# Gossip is a datagram that prompts a link

In 0.6.0 the [overlay](overlay.md) took over most of this.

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
the receiver answers or dials the roster's address for the claimed slot, and both are rate-limited.

## Senders that the roster does not list

At first the datagram's source was never used. That could hold a machine back for good: if its tree fails and every machine that has more
joined or moved after its head, it ignores all their probes, and its own go to machines that have nothing. An empty machine is the extreme
case, and with the replicas down it waited until a peer had traffic for it.

| Option | Why not |
|---|---|
| The machine that is ahead visits its partner now and then | It cannot tell who is behind. One link each 30 s is about 14 MB a day |
| The probe carries an address | Older agents refuse a longer probe, and it is no harder to forge than a source |
| Answer the source at once | Anyone could make any machine send datagrams anywhere, and the sender would still have to dial |

So a machine that is stale, or empty with no prospect of a roster, adds the last such source to the visits that it makes every 10 to 20 s anyway.
A forger gets one TLS greeting to an address of its choice in that time, from a machine that is already stale. One that floods can also
always be the last sender, which only leaves the machine as it was before.

## The grace period

A probe often arrives while the block is on its way down the tree. Dialling at once would turn every block into thousands
of handshakes just when the host is busiest. A machine waits 0.6 to 1.2 s and dials only if it is still behind. A visit that
brings heads first stays open, so a depot that is being lied to pays the grace once, not for every block.

## Visits that never ended

A visit ends once the tree brings the same blocks, but 3 of 40 seeds of its test kept one for good. There were two causes, and each alone still failed seeds.
A visit looks every 3 s, so with blocks at a fixed beat it could always look in the moment when the tree's copy was on its way. It now judges by the block before the last.
And a stale machine's visits had no such end at all. With both mended, 60 of 60 pass.

## Forged leads

A machine follows three leads at most, and forged probes that name absent machines can hold all three. The way out was one visit to a random
partner each 10 to 25 s. In a small depot, one such draw in eight was the machine's own source, which was the one withholding, and a few misses in a row passed 60 s.

A forger cannot choose whom the machine probes, so the last partner now has room for a fourth lead. That gives a try every 2.5 to 5 s, and costs an idle machine
nothing. The random visit stays, because a flood may drown the answers, and it draws again if it gets the source. Making that visit at every probe was not
built: a late depot has crowded leads too, and would add handshakes to a link that is already full.

Seconds until the victim of `TestForgedProbesCannotSilenceGossip` has the head, in its fleet of 190:

| Case | Seeds | Median | 99% | Worst | Over 20 s |
|---|---|---|---|---|---|
| 8 machines away, before | 4,000 | 7.0 | 29.8 | 60.4 | 229 |
| 8 away | 4,000 | 4.8 | 9.5 | 14.8 | 0 |
| 88 away | 500 | 5.6 | 16.4 | 21.2 | 2 |
| 8 away and no probe answered, before | 1,000 | 7.2 | 27.2 | 39.2 | 47 |
| 8 away and no probe answered | 1,000 | 6.7 | 21.8 | 29.8 | 18 |
| 88 away and no probe answered | 500 | 8.3 | 46.4 | 60.9 | 101 |

The last row still passes 60 s. So a machine that is both stale and crowded now visits three at every probe. A late depot is crowded but
not stale, and a fleet without a coordinator is stale but not crowded, so neither pays for it. With 88 away, chosen afresh, and no probe answered:

| | Seeds | Median | 99% | Worst |
|---|---|---|---|---|
| Before | 2,000 | 8.0 | 40.5 | 74.6 |
| After | 2,000 | 8.0 | 26.5 | 32.6 |

Partners are random, so the tail is geometric and has no hard end. But about 24 draws now fall between going stale and 60 s, where there were two.

## Beacons only in silence

A beacon every 10 s would be about 6.5 MB a day and a seal check on every machine. A new block already shows that the
signers are there, so a beacon is made only after 10 s without one.

## Two roots

With one root a depot, a frozen replica would hold up a third of the depots for a whole timeout. Two roots on different
replicas, one also following the other, hide it completely (`TestAFrozenReplicaHoldsUpNoDepot`), for 600 links instead of 300.

## A jump is contagious

In `restart.json` on one host, half the fleet had a head within 2 s of its sealing, and the last machines took 12 s. The recorded heads showed whole
subtrees stuck together. A log of every pull in a fleet of 5,000 showed why: of 6,974 pulls on links that a machine followed, only 3,014 were answered with blocks.

A machine that is a little behind may pull from one that lacks the blocks, such as a newcomer. It then jumps, and has no blocks for its own
followers, so they all jump too. A jump took three posted steps where a wave takes one, and on a crowded host each step waits for a pass over the
fleet. Gossip saw those machines behind and added 2,913 visits. Each jump also wrote a whole snapshot.

A jump of up to 256 blocks is now handled as it arrives, like pulled blocks, and is journalled. Two other ways were thought through and not
built. A longer window of blocks on every leaf costs memory on all machines for a rare case. Making a relay refuse to jump would hold up the contact
that needs the head.

I had guessed at back-offs, beacons and notices. Beacons were 1% of the CPU in `split-view.json`. Notices were 8% in `restart.json`, but they
spread while the replicas are down and the fleet is otherwise idle.

`restart.json` on a 32-core EPYC VM, three runs of each in turn. The second commit has other work's changes too, to the roster and to the lab's turns.

| | 0e99e10 | d6e2006 |
|---|---|---|
| Revocation outside the outage, max, s | 8.1, 11.1, 5.0 | 1.6, 1.4, 1.7 |
| Recovery, max, s (aim: 3) | 8.5, 5.1, 5.2 | 6.5, 5.0, 5.4 |

So the tail has gone, and recovery is no quicker. The outage leaves about 45 updates waiting, and every machine checks each one's signature, and a seal for each wave
that it takes. At some 55 µs an update, the updates alone are 3.1 s of 32 cores. In one run of `split-view.json` the only updates over 5 s (6.5 s at most) were the burst of 60 at 3 s
and those that queued with it; while the coordinator withheld, the worst seen was 4.1 s.
