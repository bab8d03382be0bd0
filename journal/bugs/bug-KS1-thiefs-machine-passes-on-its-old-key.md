# KS1 A thief's machine passed on the key before its rotation

**Found by** the project's own review of its records, by a model.

**How it showed.** A machine that was behind had proved the removal and the newer page, and still let it in. The simulation's judge excused that (KT3).

**Cause.** A page cannot tell a rotation from a re-vouch, so every changed entry of a cut-off machine was taken for a kept one.

**Fix.** The removal's checkpoint shows whether its block vouched for anyone, and if not the old key is refused at once. If it did, a node that has the removal sends it to each peer whose whole head is below it,
on that peer's first mark, and the denial refuses all but those that it keeps. Servers read it from the log, and machines remember it while they run. Cost: once on each such link, 110 bytes a kept machine, or a rumour.

One case has no fix without a new sealed format. A node is shown the pages across a removal that kept some machine, by a source that leaves the removal out. A kept machine and a thief's that has rotated then give it
the same checkpoints, a changed fingerprint and the same old credential. Refusing would let anyone lock kept machines out. Passing gives that source no more than showing nothing would.

**Tests.** `TestV2AThiefsMachineDoesNotPassOnTheKeyBeforeItsRotation`. The judge now lets an old vouch pass only if the removal kept that machine, or in that one case.
