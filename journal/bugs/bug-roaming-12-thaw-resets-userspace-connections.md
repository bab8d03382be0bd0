# A hung disk's return reset a userspace agent's connections

**Found by.** The report roaming-12.

**Showed as.** An agent was restarted on a frozen disk. A connection through it died when the disk was thawed.

**Cause.** Once the earlier process has ended, the role starts again to read what that process wrote last. The network stack ended with the role.

**Fix.** That restart hands the stack and the tunnel, without peers, to the next life. It also hands over who had been let in, so that a later revocation still ends those connections. The stack is closed if the settings have changed or the start fails.

**Cost.** Traffic pauses until the peers have passed the gate again.

**Test.** `TestAUserspaceAgentKeepsItsNetworkStackWhenItsPredecessorEnds`, and `connections/thaw-resets-userspace-connections`.
