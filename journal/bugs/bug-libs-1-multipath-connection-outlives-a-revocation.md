# A Multipath TCP connection outlived a revocation

**Found by** the report `libs`, on real processes.

**How it showed.** The server read new data from the revoked machine 7 s later, over the LAN.

**Cause.** The agent destroys sockets between mesh addresses. For Multipath TCP those are only subflows.

**Fix.** The tunnel blanks the option in each SYN, in both directions, so both ends fall back to plain TCP.

**Test.** `TestOnlyOffersOfLargeSegmentsAndOfMultipathAreChanged`, and `connections/multipath-connection-outlives-revocation`.

**Still open (porch-10).** A connection from before the upgrade keeps its other subflows. By the kernel's interface, only subflows can be destroyed, and a revoked peer could join a new one to the connection. So no fix was built. Restart the programs that use Multipath TCP after the upgrade.
