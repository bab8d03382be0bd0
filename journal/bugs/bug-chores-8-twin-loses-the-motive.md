# A revocation that was sealed as its twin lost its reason and its permit's count

**Found by** testing the operator's tools, on real processes.

**How it showed.** Between the switch and the end of old agents, confirmed revocations had no reason, and a permit for two machines revoked six.

**Cause.** An agent of 0.9.1 passes on only a hold's twin, which has no motive, and the leader seals whichever form comes first.

**Fix.** The signer then logs the motive in a `Sought` record, which the ledger indexes as it did a note of 0.9.1, and answers only once that is saved. To make the leader wait for the hold would only shorten the race. A signer that crashes between the two seals still loses the motive, of a request that it has not confirmed.

**Test.** `TestARevocationThatIsSealedAsItsTwinKeepsItsMotive`, and `upgrades/old-agent-strips-a-revocations-motive`.
