# Repeats of a sealed change exited with 4

**Found by:** firstday-11.

**Showed as:** `replica remove` said "no such replica". After a restart, `approve ID` and `proposal wait ID` said "no such proposal".

**Cause:** The edit looked only at the current replicas. Settled proposals were kept only in memory.

**Fix:** A replica that an earlier authority had, and whose key is gone, is removed already. The last 64 settled proposals are on the signer's disk. A signer that never held a proposal still needs its file.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestRemovingAReplicaAgainIsNothingToDo` and `TestASealedProposalIsFoundAfterARestart`.
