# 6.56 A host with a quiet list of peers said not ready

**Found by** independent testing of the fix of [6.52](bug-6.52-one-packet-hides-a-deaf-firewall.md), by a model. That fix brought it, but for the case that [6.40](bug-6.40-one-refused-caller-makes-an-allow-list-damaged.md) had left. 0.7.0 does not have it.

**Showed as** "not ready" after 47 s on a healthy host, whose listed peer only pinged while another kept calling.

**Cause.** The agent took one peer's dropped calls as proof that the firewall lets in nobody. They say nothing of a peer that is quiet: the kernel sees the same packets behind a list as behind a wall.

**Fix.** The self-test reports whom the firewall turns away: the peers that called in both of its last two rounds, while nothing got in (`kernel/suspicion.go`).
The host is not ready only if those are all the other machines of the roster (`daemon/firewall.go`). Otherwise the warning counts them, names one, and says that the agent cannot tell a list from a wall.

**Cost.** In all but the smallest networks, a host whose firewall drops the whole mesh now has only that warning: it says ready, `doctor` exits with 0, and `fleet` does not list it.
That gives up most of the second fix of 6.9. The scripts of 6.9, 6.39 and 6.52 still pass because their networks have two machines.

**Left.** A firewall that tracks no connections and lets in only some ports is called not ready while every other machine keeps calling another port, and none sends anything else.

**Rejected.** Remembering who has passed would mend the script, but not a list whose peers have been quiet since the agent started. And a remembered pass cannot show that the list still has that peer.

**Tests.** `TestAHostIsDeafOnlyIfItTurnsAwayEveryOtherMachine` and `TestOnlyThePeersThatKeepCallingAreKnownToBeTurnedAway`. The rows of `TestAHostIsDeafOnlyWhilePeersKeepCallingAndNothingPasses` are unchanged, and now ask about its one caller.
From outside, `machines/quiet-list-of-peers-says-not-ready`, also with `no-pings` and `unused`, which failed before.
