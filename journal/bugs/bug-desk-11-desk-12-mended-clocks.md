# desk-11 and desk-12: clocks that slipped in turn moved answers by time

**Found by.** The reports desk-11 and desk-12.

**Showed as.** After two signers' clocks had each been slow for a moment, a cut-off by time adopted a thief's machine, and `audit` dated a revocation an hour early.

**Cause.** Wrong stamps are kept for good, and were added up as if the clocks had been wrong together.

**Fix.** A stamp does not show that a block was sealed if its own signer, or a quorum, dates a lower head later. The upper bound is widened in the same way, for clocks that jump ahead. So the bounds never cross, and the height that a refusal offers is safe.

**Wrong guesses.** Refusing only when the bounds cross would still have offered the wrong height. The search also stopped too early on a long log, at a slipped stamp.

**Cost.** Times within the stretch over which more clocks than the tolerance have slipped are refused.

**Test.** `TestClocksThatSlipInTurnMoveNoBound`, `signers/mended-clocks-move-a-cut-off-past-the-theft`, `audit/mended-clocks-backdate-a-revocation`.
