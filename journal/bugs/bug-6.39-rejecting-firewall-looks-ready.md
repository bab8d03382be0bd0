# 6.39 A host whose firewall rejects the whole mesh said ready

**Found by** independent testing of hosts, by a model. The fix of [6.33](bug-6.33-allow-list-is-called-damaged.md) brought it back, and 0.7.0 has it too.

**How it showed.** A firewall answered all the mesh's TCP with a reset and dropped the rest. Nothing got through in either direction, yet `status` said ready and `doctor` passed.

**Cause.** A closed port's reset counted as a sign that something had got in. A firewall sends the same reset.

**Fix.** The kernel counts what the firewall lets by, so a reset is no longer read at all ([6.40](bug-6.40-one-refused-caller-makes-an-allow-list-damaged.md), which has the cost).

**Wrong guess.** The first fix had a refused call count neither way. A host that made no calls then still said ready, since its segments are those of a host with a list, whose listed peer calls a closed port.

**Tests.** `TestAHostIsDeafOnlyIfTheKernelLetsInNothing`. From outside, `hosts/rejecting-firewall-looks-ready`, also with `inbound`. Both failed before.
