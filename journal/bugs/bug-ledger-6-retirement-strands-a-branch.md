# ledger-6: retiring a signer after a restore stranded the lost branch's machines

**Found by** testing restores on real processes.

**Showed as** a machine that refused the superseding head, said that it was ready, and talked to a revoked one.

**Cause, as read.** The machine wants its own old quorum on a checkpoint that lists the supersession, and the retirement had left too few of those signers.

**Fix.** None was aimed at it. The script passes since the changes for upkeep-2 and suspects-5, probably because servers now note a stranded head. That was not traced.

**Test.** `forks/retirement-after-a-restore-strands-a-branch`. It has no test in Go.
