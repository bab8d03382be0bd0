# 6.56 A host with a quiet list of peers says not ready (open)

**Found by** independent testing of the fix of [6.52](bug-6.52-one-packet-hides-a-deaf-firewall.md), by a model. That fix brought it, but for the case that [6.40](bug-6.40-one-refused-caller-makes-an-allow-list-damaged.md) had left. 0.7.0 does not have it.

**Showed as** "not ready" after 47 s on a healthy host, whose listed peer only pinged while another kept calling.

**Cause.** The agent takes one peer's dropped calls as proof that the firewall lets in nobody.

**Why it is open.** Two runs look the same. In one the firewall drops the whole mesh, and a peer keeps calling. In the other it lets in only a peer that is quiet, and an unlisted one keeps calling. The kernel sees the same packets, and the first must not say ready (6.9).

**Tried and undone.** Commit e034b54 called a host unready only if it turned away every other machine of the roster. That mended this case. But in any real fleet, a host whose firewall dropped the whole mesh then said ready, `doctor` exited with 0, and `fleet` did not list it.
The scripts of 6.9, 6.39 and 6.52 went on passing only because their networks have two machines. A false "ready" is worse than a false alarm on a host that really is dropping a peer's calls.

**Rejected.** Remembering who has passed would mend the script, but not a list whose peers have been quiet since the agent started. And a remembered pass cannot show that the list still has that peer.

**Test.** `connections/quiet-list-of-peers-says-not-ready` is an expected failure.
