# A permit was charged for an operator's revocations

**Found by:** reask-5.

**Showed as:** An operator revoked ten machines with no reason. The signer was then upgraded or lost its data, and its permits got 403 for the rest of the day.

**Cause:** The fix of newuser-9 took every revocation with no note and no `Sm` row for one whose note a crash had lost. An empty store has no such rows, nor has one of 0.9.0.

**Fix:** A new, upgraded or restored store keeps the height at which it first caught up. Only revocations above that can be unexplained.

**Wrong guesses:** None.

**Cost:** A revocation whose note is lost together with the disk counts against no permit, as in 0.9.0. A disk that is rolled back without the signer's knowledge still looks like a crash.

**Test:** `TestAPermitIsNotChargedForRevocationsFromBeforeItsSignersStore`.
