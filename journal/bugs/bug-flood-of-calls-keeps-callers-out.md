# A flood of Calls from one address kept other callers out

**Found by** the review of the design of 0.10.0, by reading. It was shown in the simulation, and not on real processes.

**How it showed.** Under 5,000 Calls a second from one address, a callee that had room for 500 left honest Calls unanswered.

**Cause.** A Call proves only that its sender has a roster, which a revoked machine still has. All Calls waited in one line, so an honest caller's chance was its share of the datagrams. In 0.10.0 the unconfirmed Answers also filled a table, which [now forgets its oldest](../calls-under-overload.md).

**Fix.** Once 64 Calls wait from one IPv4 address or IPv6 network, its further Calls join a second line. The two lines take turns. A flood still delays a large depot behind one NAT that calls at the same time, and a flood with forged sources delays everyone.

**Tried, and undone.** A cap of 1,024 waiting Calls for each network cost a lone large depot a third of its answers under overload.

**Test.** `TestAFloodOfCallsFromOneAddressKeepsNoOtherCallerOut`.
