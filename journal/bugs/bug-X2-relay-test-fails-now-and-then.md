# The test of relays between NATs failed once in CI

**Found by.** CI, which refused a submission for it. The report review-11 named two likely causes.

**Showed as.** For two minutes `ping` did not report a relay at port 7413. `grep` swallowed what it did report, so the cause of that one failure cannot be proved.

**Cause.** Both of the review's causes give this symptom on 0.9.0 when they are forced. The first is the test's: its NATs stay relayed only while the callee's punch takes a port in the caller's router. With that punch dropped, as when the first datagrams cross, the pair rightly went direct in 3 of 3 tries. The second is the product's: if port 7413 is slow for a moment, the pair meets on a circuit at port 443, and it was still there 20 s later in 2 of 2 tries.

**Fix.** The test closes the way between its two routers, and prints the ping's answer when it fails. The second cause is [connectors-9](bug-connectors-9-pair-stays-on-its-circuit.md).

**Wrong guesses.** Load alone did not show it in 158 first contacts on 0.9.0.

**Test.** `TestRelaysCarryTrafficBetweenNATsUntilARevocation` and `TestAPairLeavesItsCircuitWhenUDPReturns`.
