# 1.9 A recovery stranded an approved removal

**Found by** independent testing of restores, by a model.

**How it showed.** The removal kept a machine that was off, and whose credential was lost. Nobody approved it again, and nothing said so.

**Cause.** The renewal needed each kept credential, and failed in silence. It failed likewise when a vouch had overtaken a retirement, when the heir had gone, and when only the denial was left.

**Fix.** The renewal shows such a machine by its identity. It gets its approvals, and is listed as waiting for that machine, since sealing it sooner would cut the machine off. The denial holds meanwhile.
The heir, or else the first approver, writes a new hand-over where the log cannot take the old, and the others approve just that. Any signer submits a removal that it holds only as a denial.
Cost: the key stays suspended and not removed until the kept machine is on, or the command is repeated without it.

**Tests.** `TestARemovalIsRenewedAfterARecoveryAndWaitsForTheMachineThatItKeeps`, `TestARetirementThatAVouchOvertookAfterItsDenialIsWrittenAgain`, `TestARemovalGetsAnotherHeirIfItsOwnHasGone`,
`TestD5AnySignerSealsARemovalThatIsOnlyADenial`. From outside: `recovery/recovery-strands-approved-removal`.
