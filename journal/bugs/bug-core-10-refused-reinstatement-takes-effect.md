# A refused reinstatement took effect later

**Found by** the report `core`, on real processes.

**Showed as** a machine that came back when its replacement was revoked, though `approve` had exited with 3.

**Cause.** The complete proposal stayed on every shelf, and was tried again at each head.

**Fix.** Each approver whose signer meets the obstacle logs its cancellation, in its turn. `approve` reports the obstacle only after that. The turns leave a part that is already submitted a second to be sealed.

**Tests.** `TestAReinstatementThatWasRefusedNeverTakesEffect`; `refused-reinstatement-takes-effect-later`.
