# storm-5: superseding a branch undid a cut-off that was moved later

**Found by.** The report storm-5.

**Showed as.** A good machine was cut off again after a restore, with no alarm.

**Cause.** `supersede.Unrepeated` looked only for hand-overs that the lost branch had made stricter.

**Fix.** The branch alarm also asks for a cut-off that was moved later, unless approvers have moved it since the restore.

**Wrong guesses.** None.

**Cost.** Such a branch waits for approvers.

**What remains.** A lost `sign --again` ends the same way, and the script's `again` is the expected failure. The lost head shows only that the machine's credential has another hash:

1. Approvers vouched for it again, so the alarm should ask for that.
2. It is the thief's, and rotated its key. An alarm would tell approvers to let it in, and hold the fork open meanwhile.

The machine could tell the signers by showing its credential, which needs a new exchange. It errs by staying out, and repeating the command mends that.

**Test.** `TestALostMoveOfACutOffToALaterHeightMustBeRepeated`, and the find's script.
