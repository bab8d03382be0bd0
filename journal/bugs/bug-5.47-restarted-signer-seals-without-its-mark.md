# 5.47: a restarted signer sealed a revocation without its mark

**Found by** independent testing of restores, and of a record of requests, by a model. It is a gap in the fix of 5.26.

**How it showed.** A signer revoked a depot's last machine in an outage, restarted, submitted the revocation and died. The others sealed it, and the depot's tokens went on working.

**Cause.** A starting signer queued its denials before it had read its closings, so no mark went ahead of them. The same held for closings that it inherits after a full disk.

**Fix.** It queues them in its first callback, when it has both.

**Tests.** `TestARestartedSignerSaysThatItsRevocationClosesBeforeItSubmitsIt`; `restores/restarted-signer-seals-without-its-mark`, `record/restarted-revoker-leaves-depot-open`.
