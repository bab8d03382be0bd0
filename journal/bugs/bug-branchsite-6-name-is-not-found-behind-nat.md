# Behind NAT, with the replicas dead, a new name was not found

**Found by.** The report branchsite-6.

**Showed as.** `ping NAME` exited with 5, and the mesh address worked.

**Cause.** The machines that may know a name were asked only at their roster addresses.

**Fix.** Those of other depots are also asked on a circuit through a relay. No message has changed.

**Wrong guess.** That asking the relays would do. In a large fleet a relay knows only its own share of the names.

**Cost.** Up to three circuits for each name that the replicas do not supply, such as a mistyped one.

**Test.** `TestANameIsFoundThroughARelayWithoutTheCoordinator`, and `calls/name-is-not-found-behind-nat`.
