# An overtaken removal left the thief's machine in, for a machine that was off

**Found by** the report `doubts`, on real processes.

**Showed as** a machine of the thief's that `web` refused, and that talked to a new machine.

**Cause.** As in doubts-2.

**Fix.** Signers vote to suspend the machines after the cut-off, and to take off the tags that the key gave. [The design](../overtaken-denials.md).

**Left.** The key itself stays in the authority until approvers repeat its removal.

**Tests.** `TestTheLogGetsTheEffectOfAnOvertakenDenialThatAQuorumEnforces/removal`; `overtaken-removal-misses-other-machines`.
