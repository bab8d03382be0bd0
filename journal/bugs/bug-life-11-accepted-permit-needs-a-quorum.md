# A signer that had accepted a permit served no desk and no local read without a quorum

**Found by** the report `life`, and by testing the clients (plug-12), on real processes.

**How it showed.** `revoke --permit` did nothing, and `local=true` got 503, where `POST /v1/revocations` worked.

**Cause.** Only two patterns were spared the quorum when the permit was judged.

**Fix.** A signer at which the permit acts judges it by its own head for every call, as the issuer does. So one that is cut off gives local answers to a withdrawn permit until it hears of the withdrawal.

**Test.** `TestAnAcceptedPermitRevokesWithEveryReplicaDown`, `tokens/desk-cannot-revoke-without-a-quorum` and `api/local-read-fails-at-a-second-signer`.
