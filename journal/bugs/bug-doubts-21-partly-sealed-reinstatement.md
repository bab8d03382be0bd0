# A partly refused reinstatement was finished later from another signer's copy

**Found by** the report `doubts`, on real processes.

**Showed as** a machine that the log had refused, and that came back when its replacement was revoked.

**Cause.** A signer looked for its own copy's hash in the log, which differs by its approvals.

**Fix.** As for core-10: the other copy meets the obstacle, and is cancelled.

**Tests.** `TestAReinstatementThatWasRefusedNeverTakesEffect`; `partly-sealed-reinstatement-finishes-later`.
