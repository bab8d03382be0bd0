# An overloaded parent went back to sharing every chunk

**Found by** review-3.

**How it showed.** A root whose timers ran 0.6 s late still sent a watching child all of a download, and then the blocks again.

**Cause.** Only a new wave to leaves measured whether the host was overloaded. That lapsed 16 s after the head stood still, and a root without leaves never measured.

**Fix.** The download's own timer counts too, once it is over 125 ms late.

**Cost.** Such a parent shows its children no chunks, so they may fetch from outside.

**Test.** `TestAParentSharesBlocksWholeUnlessItsHostIsOverloaded`.
