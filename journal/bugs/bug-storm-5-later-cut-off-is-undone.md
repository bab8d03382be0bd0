# storm-5: superseding a branch undid a cut-off that was moved later

**Found by.** The report storm-5.

**Showed as.** A good machine was cut off again after a restore, with no alarm.

**Cause.** `supersede.Unrepeated` looked only for hand-overs that the lost branch had made stricter.

**Fix.** The branch alarm also asks for a cut-off that was moved later, unless approvers have moved it since the restore.

**Wrong guesses.** None.

**Cost.** Such a branch waits for approvers. A lost `sign --again` is still not asked for: a head cannot tell it from a rotation. It must be repeated, like a lost admission.

**Test.** `TestALostMoveOfACutOffToALaterHeightMustBeRepeated`, and the find's script.
