# What an overloaded fleet spends its time on

This continues [peak.md](peak.md). The loops that were removed are in [the chunks' page](bugs/bug-review-2-late-machines-draw-copies.md), [the evidence's](bugs/bug-K31-evidence-starves-replay.md) and [the calls'](bugs/bug-review-4-one-slow-callee-mutes-a-machine.md).
