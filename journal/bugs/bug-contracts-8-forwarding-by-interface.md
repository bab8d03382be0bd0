# contracts-8: a host that forwards by interface hid its containers from the agent

**Found by** the report contracts-8. Comparing the ways in which a stream can end found the second cause.

**Showed as** a container's connection that hung at a rotation, and a socket that was not refused at a revocation.

**Cause.** The agent took `ip_forward=0` to mean that nothing is forwarded, but Linux goes by each interface's setting. The agent also stopped counting a container's connection once one half was closed.

**Fix.** It reads the interfaces' settings, and counts a connection while either half is open.

**Cost.** On a host that forwards nothing, a look for containers reads one setting for each interface.

**Tests.** `TestAGuestsConnectionCountsHoweverTheHostForwardsAndWhenHalfClosed`; `hosts/forwarding-by-interface-hides-containers`.
