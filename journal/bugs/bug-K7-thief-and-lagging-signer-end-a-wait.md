# K7: a thief and a lagging signer ended a machine's wait

**Found by.** The project's records, and then on real processes.

**Showed as.** A machine lost its state, and reached only a stolen signer and one that had been cut off while a revocation was sealed. It ended its wait, and let the revoked peer in.

**Cause.** The wait ended on more votes than may lie. One of those answers is honest, but an honest signer need not have voted for the last blocks.
A signer that had voted, and held the sealed block only as a lock, also answered with the head below that block.

**Fix.** The answers must share more votes than may lie with every quorum, so one comes from an honest voter of each sealed block.
A locked signer names the locked block, [if that shuts a machine out](bug-rewait-1-wait-for-a-block-without-a-seal.md), in place of its head, and so its answer counts once the machine has that block. The message keeps its format.

**Wrong guesses.** A locked signer could say nothing. But signers are often locked while the log is busy, and the machine would have to ask many times.

**Cost.**

- The wait takes 3 signers of 4, where it took 2, and 8 of 12, where it took 4. Networks of up to three signers need as many as before. Signers whose removal is not yet sealed still do not count.
- If the replicas stop between the signers' votes for such a block and its seal, or withhold the seal, the machine waits until that height is sealed. A locked signer cannot tell whether a seal exists.
  For the same reason, a `--cut-off TIME` that is later than the head is then refused, and the refusal names a height.
- Root can still end the wait.

**What remains.** An unsealed denial that none of the answering honest signers holds is not regained from them. An agent of 0.9.0 counts as before, and a signer of 0.9.0 does not name its lock.

**Tests.** `TestItTakesAnHonestSignerOfEveryQuorumAndTwoIfThereAreTwo`, `TestSignersThatHoldASealedRevocationOnlyAsALockEndNoWaitBelowIt` and `trust/thief-and-lagging-signer-end-a-wait`.
