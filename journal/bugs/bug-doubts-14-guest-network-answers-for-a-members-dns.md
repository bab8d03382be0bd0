# A guest network answered the queries that a program sent to a member

**Found by** the report `doubts`, on real processes.

**How it showed.** The network named the member's address as its resolver, and gave its own answer for the firm's zone.

**Cause.** Ports 53 and 853 of a visited network's resolver went to the uplink for every program.

**Fix.** They stay in the tunnel, where the agent takes the queries and asks the network itself. It does not at an address where a machine has ever answered this host. The first query that a host ever sends to such a member still looks like any other, and goes to the network. See [visited networks](../visited-networks.md).

**Test.** `TestAResolverStaysWhoseItWasWhenItWasListed`, `field/guest-network-answers-for-a-members-dns` and `field/guest-resolver-gets-only-queries`.
