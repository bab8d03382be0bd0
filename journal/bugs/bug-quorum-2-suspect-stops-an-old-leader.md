# One update of a suspected key stopped a leader of 0.10.0

**Found by** the report `quorum`, which tested the fix of doubts-23 on real processes.

**Showed as** a half-upgraded network in which every command exited with 5, after a key whose removal was overtaken withdrew a made-up token.

**Cause.** Upgraded voters refused the block, and the old leader built it again. That was a known risk, wrongly left to the order of the upgrade.

**Fix.** A replica tells each signer that it heeds their suspects, in the greeting that names its release, and voters refuse such updates only from those replicas. A message of its own was tried first. It shifted the random draws of every simulation, and five tests with fixed seeds failed, which shows that those depend on their seeds.

**Left.** Under an old leader, or a hijacked one that a restarted signer has never heard say so, the key's updates are sealed as in 0.10.0. Signers still vote to suspend what it admits.

**Tests.** `TestOnlyALeaderThatHeedsSuspectsIsRefusedTheirUpdates`; `suspect-stops-an-old-leader`.
