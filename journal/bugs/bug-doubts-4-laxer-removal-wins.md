# A laxer removal let a machine back in that a stricter one had shut out

**Found by** the report `doubts`, on real processes.

**Showed as** a machine that was `trusted` again, with only the `lapsed` alarm on signers.

**Cause.** The laxer removal gave the machine a new vouch, so the stricter one no longer covered it.

**Fix.** Signers that had the stricter removal complete vote to suspend that machine, once. [The design](../overtaken-denials.md).

**Left.** The machine is in from the one block to the next. No page says which signer first vouched for it.

**Tests.** `TestAMachineThatTheOvertakingRemovalKeepsIsSuspendedOnce`; `laxer-removal-lets-a-thiefs-machine-back`.
