# 8.16: a machine that was revoked while `unknown` never learnt it

**Found by** independent testing of the fixes to joins, by a model. 0.7.0 has it too.

**Showed as** a machine that could neither join nor leave, and said `ready`. It had joined or rotated in lost blocks, and was revoked while it was off.

**Cause.** A server sends the proof that a machine is out only if it has a record under that identity. The record was under its stand-in's, or there was none.

**Fix.** The server also looks under the identity that the stand-in had before. That mends a machine that rotated in lost blocks.
For one that joined in them, the replica asks the signers whether the admission that it shows has ended, and passes their signed words on. The machine takes a quorum of them as it would a sealed page.
One signer's word, as in [8.1](bug-8.1-unfinished-join-is-a-trap.md), would let a thief erase any member's keys. Signers speak only of admissions from before a recovery, so a rival chain ends nobody.

**Cost.** Two kinds of frame, which 0.7.0 skips. The machine, a replica and a quorum of signers must be upgraded.

**Tried and taken back.** With no record, the server took a signed credential at its word, and sent that slot's page, once for each identity and run. A vouch covers no slot,
and independent testing showed a revoked machine reading a different page from each replica, and again after each restart. That breaks S12, which is worse than the lock-out of a machine that was revoked.

**Tests.** `TestOnlyAQuorumsWordOnItsOwnAdmissionEndsAMachine`, `TestASignerGivesItsWordOnlyOnAnAdmissionThatEndedAndIsOlderThanARecovery`; `unknown_machine_learns_its_end.txtar` and `unrecorded_machine_learns_its_end.txtar` in `e2e/testdata`.
Scripts: `recovery/revoked-unknown-machine-never-joins`, `signers/machine-of-stolen-signer-never-joins`.
