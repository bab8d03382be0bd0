# A discarded proposal shielded the next holder of a name

**Found by:** reask-2.

**Showed as:** A proposal named a machine and was discarded. The machine left and was rebuilt, and `revoke --yes NAME` exited with 3.

**Cause:** Since the fix of whole-8, any note about a machine that left guarded its name.

**Fix:** A note does not count if its signer logged a discard between it and the departure. Later discards change nothing, so a guard that a retry relied on stays.

**Wrong guesses:** None.

**Cost:** A discard names no machines, so that of another proposal has the same effect. The name is then guarded only from the first retry, which notes the machine again, as in 0.9.0. A proposal that is discarded after the departure still guards the name. The identity works.

**Test:** `TestADiscardedRequestGuardsNoName`.
