# K3: a rollback of all servers reopened a discarded change

**Found by.** The project's records, and then on real processes.

**Showed as.** A signer discarded its approval of a change, and all servers went back to an earlier image. After the fork had healed, one more approval sealed the change.

**Cause.** Only servers know of discards, and a head does not show them.

**Fix.** Signers that hold a rival branch approve a new epoch, if the present one began before the fork. A change is approved for one epoch, so that ends it. The fix comes from a2454cdd.
Here the signers hold back while a recovery has all its approvals, or a removal is being enforced, since those must stand.

**Wrong guesses.** None. `restore` does not show the fault, because ending its wait opens an epoch already.

**Cost.** Changes that are open when a lost branch turns up must be proposed again. The supersession does not wait for the epoch, which may need cold signers.
[The rest of K3](../forks-that-cannot-be-told.md) stays open.

**Test.** `TestAnApprovalOfAChangeStaysDiscardedWhenItsBranchIsSuperseded`, and `forks/lost-discard-reopens-a-change`.
