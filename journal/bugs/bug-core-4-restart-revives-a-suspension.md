# core-4 After a fork had healed, one machine's restart suspended a good machine

**Found by** the report `core`, on real processes.

**How it showed.** A machine had seen a suspension and its resumption on a branch that was then lost. After the heal and a restart it passed the old suspension on, and the log sealed it.

**Cause.** Ended denials stay in the journal, because a start at the same head ends them again. That is false on another branch.

**Fix.** Only a jump changes the branch. So the journal is rewritten without its ended denials when a jump is taken, and again once that is stored. Cost: up to two small writes for a jump, if any denial has ended.

**What is left.** The journal's write begins before the head's, but the head does not wait for it. A power cut between the two ends could still keep the denial. A machine that changed branch on 0.10.0 and has not restarted since cannot tell such a denial from an open one, and will pass it on at the upgrade.

**Tests.** `TestARestartRevivesNoDenialThatALostBranchHadEnded`. From outside: `restart-revives-a-suspension-of-a-lost-branch`.
