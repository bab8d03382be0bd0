# An empty answer let restored servers seal a rival block

**Found by** the simulation, within half an hour of the change that caused it. It is in no release.

**Cause.** To make the echo after a stall cheap, a node answered every `AskFront` that wanted no page with an empty `Front`. But servers that start ask in just that way for proof of a later head, so they heard of none.

**Fix.** An echo asks after a height that no log has, and only that gets the empty answer.

**Test.** `TestV1EvidenceKeepsRestoredServersFromSealingARival`, and seven tests of a signer's start.
