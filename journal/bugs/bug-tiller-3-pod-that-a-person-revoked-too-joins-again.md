# A pod that a person revoked after its end joined again

**Found by** the report `tiller`, on real processes.

**How it showed.** `revoke --wait` of a pod that silence had ended exited with 0, and the pod came back under a new identity.

**Cause.** The replica told the pod of its ending, and not of the request that followed.

**Fix.** It gives no cause once a person has asked to keep the machine out.

**Test.** `TestAReplicaGivesNoCauseForAnEndThatAPersonHadAPartIn` and `ends/pod-that-a-person-revoked-too-joins-again`.
