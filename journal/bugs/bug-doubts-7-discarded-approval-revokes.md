# A discarded approval revoked machines

**Found by** the report `doubts`, on real processes.

**Showed as** two tills that were revoked on the approvals of alice and bob, one block after alice had discarded hers. bob had been cut off.

**Cause.** The rules exempt denials from cancellations, so that a stolen approver cannot lift one.

**Fix.** A sealed cancellation ends the denial on every node, and voters refuse a cancellation while they enforce the denial. [The design](../discards-and-denials.md).

**Left.** A recovery, a lying or old leader, and a network that supports old agents.

**Tests.** `TestASignerThatIsBehindCompletesNoDenialWithADiscardedApproval`, `TestAStolenApproverCallsOffNoDenialThatAQuorumEnforces`, `TestNoMachineKeepsADenialWhoseApprovalWasTakenBack`; `discarded-approval-revokes-machines`.
