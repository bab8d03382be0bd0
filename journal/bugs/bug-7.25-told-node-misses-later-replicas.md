# 7.25: A signer or machine that ran with `--coordinator` was lost when those replicas were replaced

**Found by** reading, in independent testing of the operator's tools, by a model, and then shown on real processes.

**Showed as** a signer that reached no replica, and a machine that could not rotate, after three ordinary `replica replace`.

**Cause.** The setting lapsed on replicas, and held for good on the other two roles.

**Fix.** `client.Override`, for both: once the log has named all of those replicas, its next change of replicas ends the setting.

A rule that reads the log's history would also outlast a restart. It was rejected: an operator may go back to earlier replicas because the later ones are hijacked, and the signers would then dial those.
So a node that is started with replicas that have already gone still waits for them. A signer's status now says that it was told to.

**Tests.** `TestAnOverrideLapsesAtTheFirstChangeAfterTheLogHasNamedIt`, `TestASignerThatWasToldItsReplicasFollowsLaterChanges`; `restores/told-signer-misses-later-replicas`, which alone covers the machine.
