# firstday-2: a lost branch with over 64 changes of authority was never superseded

**Found by.** The report firstday-2.

**Showed as.** After 70 refills, a revocation and a restore of all servers, the machine that held the lost branch stayed there. No branch alarm showed, and the revoked machine talked.
The same cap had a second effect: a machine whose admission was lost was not told so, if the live branch had made over 64 changes.

**Cause.** `wire.Branch` shows the last 64 checkpoints of a proof. If none of them was shared, the receiver could not verify the rest, and dropped the message.

**Fix.** The receiver asks for the earlier checkpoints (`wire.AskEpochs`), verifies them from the genesis on, and remembers up to four such branches.
The limit on a rival's snapshot now grows with its verified proof, where it allowed 8 MiB.

**Wrong guesses.** Checking only the head's seal needs no new message, and would do for fetching the roster. But machines, and the leader's wait for a stranded branch's signers, need the whole proof.
Asking backwards from the head would spare the shared part, but any stranger could then fill a server with unverified checkpoints.

**Cost.** Two new messages, which older releases skip. Such a branch therefore heals only once one of its machines runs this release.
A node takes 64 MiB of one branch's own checkpoints, which is about 25,000 changes with 12 signers.

**Test.** `TestAServerAsksForTheRosterOfABranchOfAnyNumberOfEpochs`, `TestABranchOfManyEpochsIsSuperseded`, `TestAMachineLearnsOfItsLostAdmissionManyEpochsLater`, and the find's script.
