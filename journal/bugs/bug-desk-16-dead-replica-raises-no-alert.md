# desk-16: a replica that died before Prometheus ran has no alert

**Found by** the report desk-16.

**Showed as** no alert, with one replica of three dead. A week after its death, an alert that had fired would end too.

**Cause.** `MeshlockServerDown` knows a target for a server only by what it served in the last week.

**Fix.** Signers say how many replicas the log lists. `MeshlockReplicaMissing` fires if none of them reaches that many.

**Left.** Such a signer has no alert until the quorum is at risk. A signer may be kept off on purpose, and nothing tells that from a dead one.

**Test.** `alerts_test.yml`, and `monitoring/dead-replica-raises-no-alert`.
