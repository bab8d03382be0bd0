# After a rename, a plan named a machine that it spared

**Found by** the report `ballot`, on real processes. Its ballot-19 has the same cause.

**Showed as** a plan to revoke "till" that revoked the machine since renamed "server", while a new "till" stayed. `proposal wait` for a sealed proposal exited with 1 after a rename.

**Cause.** A proposal carries the credentials that its machines had when it was made.

**Fix.** Every review shows the log's present credentials, as for [core-8](bug-core-8-rename-hides-a-proposal.md).

**Tests.** `TestAProposalReachesASignerThatWasOffWhileItsMachineWasRenamed`; `plan-names-a-machine-that-it-spares`, `wait-for-a-sealed-proposal-fails-after-a-rename`.
