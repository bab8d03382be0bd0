# 4.11 A thief's machine passed on its old key if the source had restarted

**Found by** independent testing of the fix for [KS1](bug-KS1-thiefs-machine-passes-on-its-old-key.md), by a model.

**How it showed.** A till that was far behind got a newer page from a kept machine that had restarted, and let the thief's machine in on the key from before its rotation.

**Cause.** A machine remembered a sealed removal only while it ran, so it had none to send.

**Fix.** It stores the last eight removals that kept machines, in `removals`. Cost: 110 bytes for each kept machine, on every machine's disk.

**Test.** `TestAMachineThatHasRestartedStillShowsWhomARemovalKept`. From outside: `thief-passes-if-source-restarted`.

**What is left.** A source that joined after the removal, passed it on 0.7.0 or lost that file has none to send, which is the case that KS1 shows to have no fix. Refusing instead would lock the kept machines out.
