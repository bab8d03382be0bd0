# A stolen key went on working after its removal was overtaken

**Found by** the report `doubts`, on real processes.

**Showed as** an admission and a revocation by that key, both sealed with the votes of signers that held its removal.

**Cause.** Only the stolen signer's own program looked at the removal. Voters went by the sealed state alone.

**Fix.** A voter refuses a block in which such a key acts, or which needs its approval. It tells the replicas, and the leader leaves those updates out if no quorum would vote for them. [The design](../overtaken-denials.md).

**Left.** Nodes that lack the removal still enforce the key's holds, up to its tickets. Those are never sealed, and `--release` ends them. Its approval still counts in a revocation, a stolen signer's removal or a recovery.

**Tests.** `TestAKeyWhoseRemovalWasOvertakenGainsNothingAndStallsNothing`; `overtaken-removal-lets-the-stolen-key-work`.
