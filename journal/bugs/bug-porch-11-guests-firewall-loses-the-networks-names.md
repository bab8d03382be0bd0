# On a guest network, rules that name the uplink lost all outside names

**Found by** a tester of the first fixes for names, on real processes.

**How it showed.** A container that is masqueraded only on `eth0` resolved nothing. Nor did a host whose firewall lets in answers only on `eth0`.

**Cause.** Queries for the network's resolver now enter the mesh's interface, where the agent took only those from the mesh address.

**Fix.** In a resolver's place the agent takes queries from any source, and refuses mesh names. Routing the queries to the uplink would bring doubts-14 back. So for the firewall it sends their answers from the host itself, and they arrive on loopback. The service may not bind port 53, so a rule gives them that port. Answers over TCP, and all in a container that may not rewrite packets, still come from `meshlock0`.

**Test.** `TestAStandInRefusesOnlyMeshNames`, and `field/guests-firewall-loses-the-networks-names`.
