# A rename kept a proposal from a signer that was off

**Found by** the report `core`, on real processes.

**Showed as** an `approve` that exited with 4, or by file with 1.

**Cause.** Any name that differed from the log was taken for a forgery.

**Fix.** If the log has amended the machine in the proposal's epoch, the signer shows its present credential. No approval signs the name.

**Left.** A removal that keeps a renamed machine must be proposed again, since its new vouch signs the old name.

**Tests.** `TestAProposalReachesASignerThatWasOffWhileItsMachineWasRenamed`; `rename-hides-a-proposal-from-an-absent-signer`.
