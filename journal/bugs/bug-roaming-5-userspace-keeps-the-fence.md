# roaming-5: a change to userspace networking left the host cut off from its LAN

**Found by** the report roaming-5, on real processes.

**Cause.** The fence outlasts the agent, and a userspace start did not remove it.

**Fix.** An agent that has had a TUN device since the boot removes the fence once its saved settings say userspace, unless another agent's device is up. It needs `CAP_NET_ADMIN` for that, as the service has.

**Cost.** The host's packets for mesh addresses then take its default route, as on any userspace host.

**Tests.** `TestALiftedFenceLeavesNoTableOrRoute`; `hosts/userspace-keeps-the-fence`.
