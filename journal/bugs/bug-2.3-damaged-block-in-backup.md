# `backup` and `restore` passed a damaged block

**Found by** independent testing of restores, by a model.

**Showed as** both commands exiting with 0 after one bit of an old block had flipped. The restored signer then set the store aside, and the log was lost.

**Cause.** Both only opened the ledger, which reads no block but the last.

**Fix.** They share one check. `kv.Inspect` opens the store read-only and verifies every checksum of every table, filters and indexes included, which a scan of the rows would not read.
`Ledger.Verify` checks every row, and that each block is whole and is the parent of the next, up to the sealed head or a sealed block before a gap.
A snapshot must also reach the height that its node had stored. A stopped node's files are no longer written to, so a read-only disk can be backed up.

Signatures inside the chain are not verified again: the hashes tie each block to a seal that is.

**Cost.** Each command reads the store twice more.

**Tests.** `TestInspectFindsAFlippedBitAnywhereInATable`, `TestInspectChangesNothingAndCreatesNothing`, `TestVerifyFindsAnyRowThatIsSpoiledAndAnyBlockThatIsMissingOrReplaced`,
`TestNeitherCommandPassesADamagedFile`. Script: `restores/damaged-block-passes-backup-and-restore`. Backups of 0.5.0, 0.6.0 and 0.7.0 were restored with the new program, and its own with 0.7.0.
