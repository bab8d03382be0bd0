# KL31: a machine that missed a pardon of 0.5.0 blocks its peer

**Found by** a review of the manual's limits, by a model.

**Showed as** two members that did not talk until the next change of authority. One had been off from a mistaken notice until after the upgrade.

**Cause.** Stored notices went on blocking, and nothing passed a pardon on any more.

**Fix.** A node shows the notices that it carries once on each link. A peer that stores a pardon of one answers with it.
The node takes a pardon only if it lifts one of its own notices and current signers have approved it, as 0.5.0 would have. Still no pardon lifts a denial, or a later notice.

**Cost.** About 50 bytes for each carried notice on each new link, until the next change of authority. Some node in reach must hold the pardon and run this release. 0.7.0 ignores the question.

**Tests.** `TestAMissedPardonIsTakenOnlyForANoticeThatItLifts`, `TestAMachineThatMissedAPardonGetsItFromThePardonedOne`. Script: `restores/missed-pardon-blocks-a-machine`.
