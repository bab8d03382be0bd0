# One stolen signer could end a wait with an old order

**Found in** the project's own records, by a model.

**Showed as**, in the simulation, signers that were restored to before a recovery and voted on one signer's word for it, with no machine heard.

**Cause.** An approved order proves itself for ever, and one fresh word was enough.

**Fix.** An order that the signer has not obeyed before takes the word of more signers than may lie, or of as many as approved it with a vote. The approvers give those anyway. A signer stores which order it has obeyed,
so after a restart of all one `recover` is still enough.

**Cost.** If an approver restarts before the last approval, `recover` must be repeated on one more signer. Its status says so. It needs no new approvals.

**Left.** A disk that was copied between obeying and sealing. The lower bar for cold approvers was bug 2.11.

**Tests.** `TestOneStolenSignerCannotEndAWaitWithAnOldOrder`.

**What went wrong.** I first took any order that was on the disk at the start as under way. The thief can mail it there, and wait for a restart.
