# 6.52 One packet kept a host whose firewall drops the mesh ready

**Found by** independent testing of the fix for [6.40](bug-6.40-one-refused-caller-makes-an-allow-list-damaged.md), by a model. That fix brought it.

**How it showed.** A firewall let in one ping, or one peer's packet before it was tightened, and then dropped every call. `status` said ready from then on, and `doctor` passed.

**Cause.** The count of packets that the firewall let by was compared with zero, so it said that something had ever got in. It also counted ICMP.

**Fix.** The host is not ready if the count has not grown in two rounds in which peers knocked (`kernel/suspicion.go`). ICMP is left out.
That alone would bring 6.40 back on a host whose listed peers are quiet, since TCP repeats one dropped call for minutes. So it also takes two different calls since the count last grew.

**Cost.** A host with a list is called not ready while a peer that is not on it keeps calling and the listed ones have sent nothing for about 30 s. Before, one packet of theirs ruled that out for good.

**Tests.** `TestAHostIsDeafOnlyWhilePeersKeepCallingAndNothingPasses` needs no root, and replaces `TestAHostIsDeafOnlyWhilePeersKeepCalling`. `TestAHostIsDeafOnlyIfTheKernelLetsInNothing` has a firewall that lets in only ICMP.
From outside, `hosts/one-packet-hides-a-deaf-firewall`, also with `tightened`. Both failed before.
