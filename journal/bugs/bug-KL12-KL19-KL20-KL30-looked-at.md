# KL12, KL19, KL20 and KL30: looked at

**Found by** reading the project's own records, by a model.

**KL30: 7 s of silence from rotations on slow disks. It does not show.** Two real agents ran under `strace`, which added 1.5 s to each `fsync` and `fdatasync`.
That is more than the 0.9 s that [would explain the old figure](../slow-disks.md). Both rotated without a pause for 90 s, 18 times in all, with a datagram every 0.1 s.
The longest silence was 0.22 s, in one run on a busy host. The disk's rate was not capped, as it was in the old rig.

**KL12: a head without pages locks out a lagging agent of 0.6.0.** The fault is in that program, and anyone can show it such a head, so no newer node can prevent it. It ends with that agent's upgrade. It was not run again.

**KL19: open, and not tried.** Both cases need a way to learn an address that the roster lacks, which is a change of protocol.
A machine that moves while the replicas and its six keepers are off could leave hints with others, but a caller would not know whom to ask.
A roster entry has one address, so a host with both IP versions would need a standing hint for the second.
The scripts are `moved-while-all-keepers-are-off` and `ipv6-host-cannot-call-dual-host` in `e2e/outside/machines`.

**KL20: open, and not tried.** A first exchange takes five round trips, and a switch of keys at its end adds three. Eight do not fit in 5 s above 0.625 s each.
Fewer would take a new handshake. It has no script, since the test host's kernel cannot delay packets.
