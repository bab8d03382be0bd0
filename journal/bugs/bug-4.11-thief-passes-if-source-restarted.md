# 4.11 A thief's machine passed on its old key if the source had restarted

**Found by** independent testing of the fix for [KS1](bug-KS1-thiefs-machine-passes-on-its-old-key.md), by a model.

**How it showed.** A till that was far behind got a newer page from a kept machine that had restarted, and let the thief's machine in on the key from before its rotation.

**Cause.** A machine remembered a sealed removal only while it ran, so it had none to send.

**Fix.** It stores the last eight removals that kept machines, in `removals`. Cost: 110 bytes for each kept machine, on every machine's disk.

**Test.** `TestAMachineThatHasRestartedStillShowsWhomARemovalKept`. From outside: `thief-passes-if-source-restarted`.

**The same again.** A source that had joined after the removal, passed it on 0.7.0 or lost that file still had none to send. A machine now asks its source for those of the last eight that it lacks, every 10 s,
and checks their approvals against the epoch before. Cost: one new frame, which older programs skip, and each removal once for each newcomer.
The tests are `TestAMachineThatJoinedAfterARemovalShowsWhomItKept`, `TestASealedRemovalIsLearntLaterOnlyWithItsApprovals` and `thief-passes-if-source-was-upgraded`.

**What has no fix.** A source that lies, still runs 0.7.0, or has reached nobody who has the removal shows the pages without it.

| One run | The other |
|---|---|
| The removal kept A and not B. A has not heard, and calls with its old credential. | The removal kept B and not A. A has rotated, and calls with its old credential. |

The till has the same kind of checkpoint, a changed fingerprint and the same credential in both. The first must pass (P6), and the second must not. Only the removal tells them apart.
Setting such pages aside until it comes would let A pass in both, by the older head. The simulation's judge allows this case and no other: the removal kept others, and the machine has not been shown it.
