# tools-6: a signer that was behind never revoked a relay

**Found by.** The report tools-6.

**Showed as.** A signer denied a relay before it knew of that role. Machines refused the denial, and every repeat exited with 5 and called it enforced.

**Cause.** The signer's own dead denial hid the test for a relay, and that test went by the signer's own head.

**Fix.** The test comes first, at the furthest head that the signer knows. A command that is still waiting is told as soon as the signer learns of the relay, and then proposes the revocation.

**Wrong guesses.** None.

**Cost.** A command that has already exited with 5 must be repeated. The `unsealed` alarm says so.

**Test.** `TestASignerThatDeniedARelayUnawaresAsksForApprovals`, `TestARelayThatWasNamedInLostBlocksTakesApprovals`, `recovery/late-signer-never-revokes-a-relay`.
