# 6.7: `doctor`, `/readyz` and the metrics passed while nothing could be sealed

**Found by** independent testing of the daily tools and of a record of clients' requests, by a model.

**Showed as** health on every server with two of four signers' disks hung, two of three replicas' disks hung, or no leader. `doctor` also counted dead signers for 15 s, and a join without a quorum said that no replica had answered (KE3).

**Cause.** A server counted if it answered, and a signer's readiness was only about itself.

**Fix.** The roles have one definition, made for 7.1, and `Status.Unhealthy` is the only thing that the four monitors read. A signer's `ready` in `status` keeps its meaning, since set-up waits on it before a quorum exists; the rest is `unsealable`. A signer with no replica says that it does not know of the others. A signer that is known to vote counts whatever an unsigned word says of it, so one replica cannot forge a wait (KW8).

The cost: every server's `/readyz` now fails when the quorum is lost, so it must not restart processes.

**Tests.** `TestNoMonitorReportsHealthOnceNothingCanBeSealed` (eight faults, real processes, all four monitors on every server), `TestASignerThatIsKnownToVoteIsNotTakenToBeStarting`, `TestAReplicaThatWaitsForASealIsNotSaidToBeAway`; `monitoring/hung-signers-count-as-quorum`, `monitoring/hung-replicas-look-well`, `monitoring/doctor-passes-without-a-leader`, `monitoring/doctor-counts-hung-signers`.
