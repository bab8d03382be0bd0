# A relay at a mesh address made traffic loop

**Found by.** The report gate-6.

**Showed as.** Two machines sent 190,000 datagrams round their own tunnel in 10 s.

**Cause.** `relay add` took a mesh address, and contacts in datagrams lacked the test for such addresses that links have.

**Fix.** The command refuses a mesh address, unless that is the machine's own roster address. An agent sends no request or punch to an address that its host routes into the tunnel, which also covers logs that already name such a relay.

**Test.** `TestARelayIsNotNamedAtAMeshAddress` and `TestNoDatagramOfAContactGoesIntoTheTunnel`.
