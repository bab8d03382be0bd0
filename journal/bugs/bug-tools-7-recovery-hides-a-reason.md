# A recovery hid a reason that was sealed

**Found by:** tools-7.

**Showed as:** `log` had the note, and `show` and `list --csv` did not.

**Cause:** Notes were found by the whole identity, and a stand-in's identity holds a height that a recovery changes.

**Fix:** Notes are found by the first eight bytes, which all stand-ins of a machine share. For a revoked machine the reader also tries its fingerprint, and the target that the revocation named. The stored index is unchanged, so old notes are found too.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestAReasonIsFoundUnderAnyStandInOfItsMachine`.
