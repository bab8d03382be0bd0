# upkeep-2 and suspects-5: lost servers and relays kept a fork open

**Found by.** The reports upkeep-2 and suspects-5.

**Showed as.** The branch alarm asked for a relay, replica or signer whose keys were lost, so the branch's machines went on talking to a revoked one. Adding three dead signers by their old cards ended the quorum for good.

**Cause.** Repeated changes were compared by key. Nothing checked that a quorum would run after an addition.

**Fix.** What the lost branch added may be repeated with new keys: a signer by its name, and replicas and relays by their number. A lost correction of a cut-off, which was not asked for at all, now is.
The branch's machines still need a seal by a quorum of their own signers. So while one shows its head, the leader seals a block that waits up to half a second for those votes. If too few survive, the alarm says that the machines must join again.
Replicas tell the signers which unnamed signers are linked (`wire.Standby`). A change of votes that removes nobody is not submitted until a quorum would be running, and `proposal list` says whom it waits for.

**Wrong guesses.** Relaxing the comparison is not enough. A seal has only the first quorum of votes, which seldom holds all four survivors of five. Refusing the addition at once would race a signer that has only just been started.

**Cost.** One new message, which 0.9.0 skips. Signers that a new quorum needs must be started before their addition is sealed, and until then the command exits with 5. A replica of 0.9.0 holds nothing back.

**Test.** `TestWhatTheRivalAddedMayBeRepeatedWithNewKeys`, `TestALostCorrectionOfACutOffMustBeRepeated`, `TestG5ASignerThatTheLostBranchAddedIsReplacedWithNewKeys`, `TestAnAdditionWaitsUntilAQuorumWouldBeRunning`, and the finds' three scripts.
