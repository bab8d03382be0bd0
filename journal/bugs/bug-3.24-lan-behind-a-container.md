# 3.24: A LAN behind another namespace passed the fence

**Found by** a reading of the fix of 8.11, by a model. That fix brought it; 0.7.0 does not have it.

**How it showed.** A namespace on a containers' bridge had a second cable, to a LAN, and bridged it to the first. A host there, with no key, reached a port that listened only on the mesh address. Masquerading the LAN does the same.

**Cause.** Any `veth` into another namespace counted as a container, and its bridge was let in whatever the source. We had thought that the agent cannot see into a namespace.
It can, with `CAP_NET_ADMIN` alone: a netlink dump takes a target namespace (`kernel/namespaces.go`).

**Fix.** The fence lets in only addresses that those namespaces hold, and only on a bridge to which nothing else has a way, also through a namespace on two bridges (`kernel/guests.go`).
The list of addresses is what holds between two looks: a LAN that is bridged later is not on it.

**Cost.** Nothing announces changes in another namespace without `CAP_NET_BROADCAST`, so the agent looks each second, on hosts with such a bridge. A new container waits that long for its host's mesh address.
A bridge with one container that has another way out is shut out whole, as all were in 0.7.0.

**Left.** If a container gets a new way out and at once masquerades it, or a host there takes a container's address, that passes until the next look. A program in a container that relays for others is the container's own.

**Tests.** `TestTheFenceLetsInJustTheAddressesOfContainersToWhichNoOutsiderHasAWay`. From outside, `hosts/lan-behind-a-container-passes-fence`, which failed before.
`TestALANBehindTwoBridgesIsNotTakenForContainers` now gives its container an address, since the fence names no bridge without one.
