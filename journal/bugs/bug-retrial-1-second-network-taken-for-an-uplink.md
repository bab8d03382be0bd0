# retrial-1: `join` cut a host off from its second network

**Found by** the report retrial-1.

**Showed as** a `join` that succeeded on a host with a second interface in the mesh's range. That network stopped answering, and `status` and `doctor` found nothing wrong.

**Cause.** The fix for [contracts-2](bug-contracts-2-two-uplinks-hide-the-gateway.md) took a default route in any table for an uplink. Source routing gives a second network such a route too.

**Fix.** Other tables name an uplink only if the main table has no default route.

**Cost.** As in 0.9.0, a spare uplink on a carrier's NAT that has only its own table, beside a default route in the main one, needs `--exclude`. Its routes look like a second network's.

**Tests.** `TestASecondNetworkWithItsOwnTableIsNoUplink`; `hosts/join-cuts-off-a-second-network`.
