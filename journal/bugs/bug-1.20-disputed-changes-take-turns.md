# 1.20 Three disputed changes took turns, and nothing was sealed

**Found by** independent testing of sealing, by a model. The fixes for 1.2 and 1.16 had caused it.

**How it showed.** A thief's retirement was approved three times, with three heirs, and three of the nine signers that were up refused each. No revocation or rotation was sealed in 75 s.

**Cause.** The leader set each change aside by itself, for twice its patience. Two others filled that time, so every block held one.
The signers differed because they had heard the thief's two denials in different orders. The rule that an overspent key holds nothing back ended once one of the two was sealed.

**Fix.** The rule: however many changes are disputed, the leader comes to offer a block without any. The block after a setback holds none, and all changes that have made way rest together.
Untried changes go first, and then the one that made way longest ago, so no change starves either. A node also remembers that a retiring key has overspent, so the retirement is sealed.
The machine that the thief denied beyond its budget is let in, and raises `lapsed`.

**Cost.** Other updates still wait up to 16 s. A change that was once disputed waits its turn, up to 32 s for each other such change. Being untried goes before the fork choice among pending changes.

**What is left.** A signer that has only ever held the thief's second denial open, or has restarted since the first was sealed, takes it for the key's only one and refuses the retirement.
If its vote is needed, the retirement waits until more signers are up or the command is repeated. Other updates go on. That was read from the code, and not run.

**Tests.** `TestL2HoweverManyChangesAreDisputedAllElseIsSealed` has one to eight disputed changes, and without the fix fails on every seed with three or more.
`TestNodesThatSawARetiringSignerOverspendAgreeInWhateverOrderItsDenialsCame`. From outside: `trust/three-disputed-changes-take-turns`.

**Rejected on paper.** Counting a key's settled denials against its budget would need no memory. But it takes an honest signer whose earlier denials others have sealed for a thief, and lets its last machine in.
