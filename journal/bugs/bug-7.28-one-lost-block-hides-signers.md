# 7.28: with one block lost, `recover` proposed what could not be sealed

**Found by** independent testing of restores, by a model. The fix for 2.19 had caused it.

**Showed as** an end of the wait that the signers restored in place would not obey. On one of those, `recover` called the block lost and ended every token, and the block was then sealed again.

**Cause.** A block on which a signer is still locked was no loss when another signer had held it, but was when the signer itself had.

**Fix.** One rule serves both, and it now compares the lock with the block's seal.

Independent testing of this fix, by a model, found that a lock on a change of voters then hid the later blocks, whose seals the old voters cannot check. Such a lock no longer excuses a word that has a higher seal.
A thief can use that only if it alone has the seal of such a change (`TestALockOnAChangeOfVotersHidesNoLaterBlock`, `recovery/locked-removal-hides-later-blocks`).

**Not built.** A signer could join its lock with that seal at its start. One that is late for a recovery would then fork its own log.

**Tests.** `TestOneLostBlockThatASignerIsLockedOnIsLostToNone`. Script: `recovery/one-lost-block-hides-signers-that-know`.
`recovery/recover-hides-blocks-it-held` lost one block, which is now kept with no recovery, so it loses two.
