# 5.16 `revoke` closed a depot that its plan did not mention

**Found by** independent testing of the fixes to joins and tokens, by a model.

**How it showed.** A depot's only machine was revoked with `--keep-tokens`. A later list that still had it ended the replacement's token, and `--dry-run` had said nothing of that.

**Cause.** Since the fix of 5.1 a repeat closes a depot that is still owed it. The log did not tell a kept depot from one whose signer had lost its disk, and the plan looked only at the machines that were in.

**Fix.** `--keep-tokens` logs a mark for each machine of a depot that it empties, ahead of the revocation in the signer's sequence, and a repeat passes over marked machines. The mark lapses at the depot's next closure.
The plan and the question name the depots that are still owed, by the same verdict that closes them, and the repeat closes no others. So a depot that 0.7.0 kept, which has no mark, is at least announced.

Cost: one more update for such a revocation, with a key for each machine. After `--keep-tokens`, a change of mind takes `token withdraw --depot`, as it did in 0.7.0.

**Tests.** `TestARepeatClosesWhatItsPlanNamesAndNeverWhatWasKept`. From outside: `restores/revoke-closes-a-depot-unannounced`.
