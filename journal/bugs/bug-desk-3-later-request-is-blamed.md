# A revocation was put down to a later request that revoked nothing

**Found by:** desk-3.

**Showed as:** An operator revoked with no reason. A permit asked for the same machine later, and was shown as the cause. Before the seal, a later request even replaced a reason that had been given.

**Cause:** A revocation without a note looked like one whose note a crash had lost, so any later request was taken for its repeat.

**Fix:** See [the rule](bug-api-3-discarded-request-is-blamed.md). The signer remembers on its disk that a request had no motive. A request by another permit or actor finds the machine under `already_gone`, even if it came before the seal.

**Wrong guesses:** None.

**Cost:** A small row for each machine that is revoked with no motive. A signer that has lost that row, or that revoked under 0.9.0, still takes a permit's request for a repeat during the next 24 hours. After that time, a permit's retry no longer makes up for a note that a crash lost.

**Test:** `TestARevocationIsNotPutDownToALaterRequest`.
