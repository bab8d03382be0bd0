# 8.12 After a recovery, new tokens died with their signer's data

**Found by** independent testing of restores, by a model.

**How it showed.** A token that was issued after the recovery was refused as withdrawn once its signer had lost `data`.

**Cause.** A grant did not say when it was issued, so one without a record counted as older than every recovery.

**Fix.** After a recovery, a grant's signature also covers the epoch that the recovery opened. Its bytes are otherwise the same, and of older programs only the issuer checks it. Cost: one more check of a signature for each recovery, for an old or forged grant.
A signer that goes back to 0.7.0 refuses such tokens, and one that 0.7.0 issued after a recovery still dies with its record.

**Tests.** `TestOnlyTokensFromSinceTheLastRecoveryOutliveTheirRecords`, `TestAGrantNamesTheLatestRecovery`. From outside: `recovery/tokens-die-with-data-after-a-recovery`.

The first build signed the recovery's height. A joining machine also has to recognise its issuer, and its token pins an epoch but not that height.

**KW5 has no fix.** A signer that lost a token's record is in the same state as one that never issued it, until the token is used, which puts it back in the list. A record that an old program made again is the same as one without a label.
