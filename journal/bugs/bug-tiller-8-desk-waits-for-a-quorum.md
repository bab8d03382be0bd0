# A desk held a revocation back while there was no quorum

**Found by** the report `tiller`, on real processes.

**How it showed.** With the replicas down and two signers in the permit's file, the denial left after 2.2 s.

**Cause.** The fix of life-17 asked each signer to confirm its head, and only a time-out says no to that.

**Fix.** The desk takes a signer's word that it has no quorum. It asks no other signer if the first hears from a leader that too few vote. It still waits up to 2 s if the first signer has yet to notice an outage, or if that has no leader and a later signer's host does not answer.

**Test.** `TestADeskPrefersASignerThatHasAQuorum` and `api/desk-holds-a-revocation-back-without-a-quorum`.
