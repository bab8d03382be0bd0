# A change after a discard left the discarded revocation in force

**Found by** the report `quorum`, which tested the fix of doubts-7 on real processes.

**Showed as** two good tills that a site went on refusing. It had been cut off during a discard and a refill, and its signer had completed the proposal.

**Cause.** A node that took both blocks in one step was in the new epoch when it looked at the cancellation, and so called the denial stale.

**Fix.** A cancellation counts if it was sealed in the denial's epoch, whenever the node learns of it.

**Left.** A machine that jumps over both blocks keeps the denial, with the `unsealed` alarm, until a dismissal.

**Tests.** `TestOnlyACancellationInItsOwnEpochEndsADenial`; `change-revives-a-discarded-approval`.
