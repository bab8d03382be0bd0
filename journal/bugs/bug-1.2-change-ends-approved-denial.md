# 1.2 An earlier change ended an approved denial

**Found by** independent testing of the trust decisions, by a model.

**How it showed.** With no quorum, a thirteenth signer was approved, and then a revocation or a removal. The addition was sealed first and raised the approvals to five, so the denial lapsed.

**Cause.** The only guard ran once, on the proposer, when a change was drafted. Rows 1.4, 1.5 and 1.7 have the same cause.

**Fix.** The rule: what machines enforce stays enforced until its sealed form takes over. `Denials.CheckBlock` judges every block against the denials in force.
The leader asks it before it packs a change and before it counts a prepare, and each signer before it votes. It is no validity rule, so sealed logs stay readable.

A thief gains nothing by it. Its lone denials hold back only its own retirement and a cut in the budget, never its removal as stolen, and other updates pass a change that waits.
A retiring key cannot seal its own denials, so its heir and the others do that unasked. Each node counts those up to the key's budget, and the rest hold nothing back.

No guard sees a denial that comes after a quorum has prepared the change. Signers that had it in force while they voted approve it again once it has lapsed.
Two cases have no fix, since they look the same as an attack. A lone denial that first arrives after its signer's retirement is what a retired key would sign with an old date.
And four approvals that arrive after the policy asks for five are what four stolen keys would sign. Both raise `lapsed`.

Cost: a change waits a block or two for open denials. A cut in the budget waits for an issuer that is down, until the command is repeated.
The first version brought five bugs of its own, 1.15 to 1.19.

**Tests.** `TestD6NoChangeUndoesWhatMachinesEnforce` races denials against changes and recoveries in the simulation: 0.7.0 fails 9 of its 40 seeds.
`TestD6AChangeThatTheGuardAllowsLetsNobodyBackIn`, `TestS4AThiefHoldsBackNeitherItsRemovalNorItsRetirementBeyondItsBudget`, `TestSignersVoteForNoChangeThatEndsADenialWhichTheCoordinatorIgnores`,
`TestWhatIsDeniedAfterTheVoteOnAChangeThatEndsItIsApprovedAgain`. From outside: `signers/added-signer-ends-approved-revocation`.

**What failed.** Letting a denial outlive its authority was rejected on paper: two signers of a network's first days could then revoke anyone for ever, and keeping only what a node had verified in time breaks D3.
Approving a retiring key's denials without a count would have let a thief revoke a budget a round. The leader at first withdrew its block only for a removal, and 2 of 900 seeds sealed a change on votes that were older than the denial.
