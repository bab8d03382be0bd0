# X3: the lab expected a credential before the join had ended

- **Found by:** a rerun of random schedule 255427598.
- **Showed as:** P4 broken, with "machine 107 restarted at 6.01 s with no credential".
- **Cause:** the checker was wrong, and no confirmed join was lost. A newcomer first stores the block that admits it, then stores its
  credential, and only then reports the join. The checker demanded a credential from the first step on. Machine 107 never lost power: the
  lab restarted its agent between the first two steps, to give it another token. The machine asked again, and reported its join
  at 9.59 s with the same identity and the same block, 503.
- **Fix:** a newcomer owes a credential once its join has a receipt, or once it has started with a credential. A credential shown earlier is
  checked as before. The old rule also had a hole, now closed: P4 excused a newcomer that lost its credential after the receipt, if its whole head was below its admission.
- **Wrong guess:** that a crash had lost a confirmed join.
- **Cost:** none.
- **Test:** `TestANewcomerOwesACredentialOnceItHasReportedOne`, which the old rule fails in both directions. The record that showed the bug now passes `meshlab check`.
