# 1.26 A proposal that the heir once discarded lets a revoked machine back in (open)

**Found by** independent testing of discards, by a model.

**Showed as** a machine that passed traffic again after a stolen signer's removal, though the plan said that its denial would be sealed.

**Cause, by reading.** `approveUnasked` does nothing for a digest that was ever discarded, and `foretellDenials` does not look at that. A discard from before a denial says nothing of it.

**Not fixed.** Nothing has been tried. `TestD7ADenialThatMissedTheRetirement…` also pins a forecast of "sealed" for a denial that then lapses.

**Test.** `record/old-discard-undoes-a-later-revocation` is an expected failure.
