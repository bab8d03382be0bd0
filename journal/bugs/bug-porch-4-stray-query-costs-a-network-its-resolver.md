# One look-up during a move cost the host that network's resolver for good

**Found by** a tester of the first fixes for names, on real processes.

**How it showed.** The query reached the member at the resolver's address, and all later ones went there.

**Cause.** The fix for doubts-14 took any answer from a member for proof that programs use it.

**Fix.** An answer does not count while the host lists that address as a network's resolver. `status` warns where a member keeps a resolver's address.

**Test.** `field/stray-query-costs-a-network-its-resolver`.
