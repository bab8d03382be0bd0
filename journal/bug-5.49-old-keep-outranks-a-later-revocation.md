# 5.49 A discarded `--keep-tokens` outranks a later revocation (open)

**Found by** independent testing of depot closures, by a model.

**Showed as** an old token that admitted a machine, after a plain `revoke` whose signer was lost.

**Cause, by reading.** The later command's turn is only on that signer's disk, and those that stand in for it take none. Neither a discard nor a closure ends the earlier mark.

**Not fixed.** Nothing has been tried.

**Test.** `record/old-keep-outranks-a-later-revocation` is an expected failure.
