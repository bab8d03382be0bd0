# A lease that equalled the machine's mesh address took the host off the network

**Found by** a tester of the first fixes, on real processes.

**How it showed.** Nothing resolved, and no ping was answered.

**Cause.** The fence dropped all that came for the mesh address from outside the tunnel.

**Fix.** With that lease the uplink may send answers, by connection tracking. It may send nothing else, since a network can choose the lease to reach the services on the mesh address. Fragments are still dropped.

**Test.** `field/lease-at-own-address-ends-dns`, which also has the network call such a service.
