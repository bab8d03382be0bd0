# 5.50 A restore takes back an approval that was given again (open)

**Found by** independent testing of the fix of [5.43](bug-5.43-restored-signer-revives-an-approval.md), which brought it, by a model.

**Showed as** an approval that every signer dropped after a discard, a backup, a new approval and a restore.

**Cause, by reading.** `mendList` sees the old discard before the word that it was undone, and signs a newer list with it.

**Not fixed.** Nothing has been tried. The fix of 5.43 stays, since counting a discarded approval is worse.

**Test.** `record/restore-takes-back-a-renewed-approval` is an expected failure.
