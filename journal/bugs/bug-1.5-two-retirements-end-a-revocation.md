# 1.5 Two retirements ended a revocation that both signers had made

**Found by** independent testing of the trust decisions, by a model.

**How it showed.** Neither plan revoked the machine, and after both it talked again.

**Cause.** Each denial was taken to survive by the other. The second retirement was renewed without a look at the denials.

**Fix.** A change revokes first every machine whose denial it ends, whatever else blocks it, and a renewed retirement passes the same guard. See [the rule for all of these](bug-1.2-change-ends-approved-denial.md).

**Tests.** `TestARetirementThatWasDraftedBeforeADenialStillRevokesFirst`, `TestD6NoChangeUndoesWhatMachinesEnforce`. From outside: `signers/two-retirements-end-a-revocation`.
