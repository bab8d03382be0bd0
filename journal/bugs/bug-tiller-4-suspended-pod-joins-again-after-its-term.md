# A suspended pod joined again after its term

**Found by** the report `tiller`, on real processes.

**How it showed.** A pod that a person had suspended joined again at a restart, once its term was over.

**Cause.** The replica called every end by time harmless.

**Fix.** It gives no cause for an end under a person's suspension.

**Test.** `TestAReplicaGivesNoCauseForAnEndThatAPersonHadAPartIn` and `ends/suspended-pod-joins-again-after-its-term`.
