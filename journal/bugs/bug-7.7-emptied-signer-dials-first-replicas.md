# A signer that lost its store dialled the first replicas for good

**Found by** independent testing of restores, of servers and of the record, each by a model.

**Showed as** a signer at height 0 after every first replica had been replaced.

**Cause.** Today's replicas were only in the store, and nobody dials a signer.

**Fix.** `held-a-log`, beside the store, has the replicas of the stored head. While its log is of an earlier epoch, a signer dials those as well as its head's, or those of a higher head that it has been shown.

**Left.** A new host with a backup from before the replacements has no such file. Unless a machine of its roster shows it a later head it needs `--coordinator`, and its status says so.

**Tests.** `TestASignerWithAnOldOrEmptyStoreFindsTodaysReplicas`. Scripts: `restores/emptied-signer-dials-first-replicas`, `restores/empty-signer-after-new-replicas`, `restores/emptied-signer-after-replicas-replaced`.

**Later.** `emptied-signer-after-replicas-replaced` failed once in CI. The signer wrote what it remembers at most once a second, and the script had replaced all three replicas within that: its whole set-up took 3 s,
and the signer then knew of just the first three. With that pause stretched to 10 s, the old code fails with the same words and the new passes. A new epoch is now written at once, which `TestEachNewEpochIsRememberedAtOnce` checks.
