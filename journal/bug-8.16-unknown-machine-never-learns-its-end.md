# 8.16: a machine that was revoked while `unknown` never learnt it

**Found by** independent testing of the fixes to joins, by a model. 0.7.0 has it too.

**Showed as** a machine that could neither join nor leave, and said `ready`. It had joined or rotated in lost blocks, and was revoked while it was off.

**Cause.** A server sends the proof that a machine is out only if it has a record under that identity. The record was under its stand-in's, or there was none.

**Fix, for half.** The server also looks under the identity that the stand-in had before. That mends a machine that rotated in lost blocks. **One that joined in them is still stuck,** until its data is removed.

**Tried and taken back.** With no record, the server took a signed credential at its word, and sent that slot's page, once for each identity and run. A vouch covers no slot,
and independent testing showed a revoked machine reading a different page from each replica, and again after each restart. That breaks S12, which is worse than the lock-out of a machine that was revoked.
What is left to try is a signer's signed word that the credential has ended, as in [8.1](bug-8.1-unfinished-join-is-a-trap.md), which needs no page.

**Tests.** `e2e/testdata/unknown_machine_learns_its_end.txtar`. `revoked-unknown-machine-never-joins` and `machine-of-stolen-signer-never-joins` in `e2e/outside/restores` are expected failures.
