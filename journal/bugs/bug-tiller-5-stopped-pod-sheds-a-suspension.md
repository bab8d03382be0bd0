# A pod that had missed its suspension left, and joined again

**Found by** the report `tiller`, on real processes.

**How it showed.** A pod was suspended while it was cut off. Its line returned during its stop, the log took its departure, and it joined again.

**Cause.** The stop judged by the pod's own old head.

**Fix.** The pod first catches up with a majority of replicas, as a repeated `join` does. That costs a link to each replica at every stop. A suspension that is sealed between that check and the departure is still shed.

**Test.** `ends/stopped-pod-sheds-a-suspension-that-it-missed`.
