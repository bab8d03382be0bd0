# newuser-6: after a recovery a repeated `depot close` revoked later machines

**Found by.** The report newuser-6.

**Showed as.** A depot was closed and used again, and those blocks were lost. A repeat with `--yes` revoked the new machine.

**Cause.** The guard took a log without a closing for proof that there had been none, though it had a gap.

**Fix.** If blocks are lost and no closure came before them, the guard supposes one in the first lost block.

**Wrong guesses.** Doubting only depots that lost a machine in the gap, as `revoke` does for names, would miss a closing that waited for approvals.

**Cost.** After a recovery with lost blocks, a first `depot close --yes` also exits with 3 if the depot has a live token, an `unknown` machine, or one that joined after the gap began. Scripts then use `token withdraw --depot` and `revoke`.

**Test.** `TestADepotMayHaveBeenClosedInLostBlocks`, `recovery/repeated-closure-after-a-recovery-revokes-a-later-machine`.
