# 5.13 Two backups of 0.5.0 revoked a pardoned machine

**Found by** independent testing of restores, by a model.

**How it showed.** Two signers were restored from before the pardon. Each approved the notice's revocation unasked, and that was enough.

**Cause.** A stored notice was taken for current, whatever the age of its store.

**Fix.** A signer notes the height at which it first held notices, and approves them unasked only while the log is still there, and never after `restore`. Cost: a signer that is behind at the upgrade gives no such approval. The notice still blocks there, raises `lapsed`, and is revoked by its next change.

**Tests.** `TestOldBackupsRevokeNothingForANoticeThatMayHaveBeenPardoned`. From outside: `upgrades/old-backups-revoke-pardoned-machine`.
