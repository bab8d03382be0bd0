# An overtaken revocation never reached a machine that was off

**Found by** the report `doubts`, on real processes.

**Showed as** a machine that every server called `blocked`, and that talked to a new machine a minute later. A refill had been sealed just before its approved revocation.

**Cause.** Approvals count for one epoch. The order became stale, so no node passed it on and the log could not take it.

**Fix.** Each signer that took the order in time votes for its effect, as a heal. [The design](../overtaken-denials.md).

**Left.** What only a few signers took still holds only where it arrived. Every signer now raises the alarm.

**Tests.** `TestTheLogGetsTheEffectOfAnOvertakenDenialThatAQuorumEnforces`, `TestADenialThatCrossesAChangeOnTheWireIsCarriedOut`, `TestD6NoChangeUndoesWhatMachinesEnforce`; `overtaken-revocation-misses-other-machines`.
