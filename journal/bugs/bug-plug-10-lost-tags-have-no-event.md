# A machine that lost tags by a stolen signer's removal got no event

**Found by:** testing the API and its clients, on real processes.

**Showed as:** The machine's last event gave it `admin`, which it no longer had.

**Cause:** The block does not list those machines, and the events looked only at vouches.

**Fix:** The ledger stores their slots with the block, and each gets an `amend` event. A machine has one such event for a block, so one that is also cut off or kept gets only that event.

**Cost:** A removal that a server stored on 0.10.0 has no such events there.

**Test:** `api/tags-that-a-removal-ends-have-no-event`.
