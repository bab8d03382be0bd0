# A pod that ended while it was down stayed out, and a revoked one came back

**Found by** the reports `life` (life-8) and `wild` (wild-3), on real processes, and the list of known issues (Q28).

**How it showed.** After a restart a pod that silence had ended ran on outside the mesh. One that a person had revoked joined again.

**Cause.** The token was used once, at the start, and only what the disk knew by then decided.

**Fix.** The process keeps the token, and uses it when it has learnt why it is out. See [the design](../when-a-pod-joins-again.md).

**Test.** `ends/ended-pod-does-not-join-at-its-restart`, `ends/ended-pod-stays-out-after-its-restart` (also with `idle`), `suspensions/revoked-pod-joins-again` and `TestAReplicaGivesNoCauseForARevocationThatWasAskedFor`.
