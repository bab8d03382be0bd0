# 8.38: a full disk remembers a peer's rotation, but cannot show it the block (open)

**Found by** 12,000 new seeds of the fleet's storms on d2baaf9. Seed 3063122623 fails V2 and V5, so P6.

**Showed as** two machines that were cut off together and never talked: "the credential is not the current one for its slot, as of head 267, which the disk could not store or has lost".

**Cause.** Block 267 seals a rotation of each. The first machine never gets it. The second gets it on a full disk, and then starts without its shadow, at 266.
Its journal says that 267 ended the first one's credential, so it refuses the only one that the first can show.
The journal would usually hold that head too, as a jump, and the first would fetch it and switch keys. But no jump is kept past a change of the machine's own entry (`worthAJump`).
A change of authority, over 1,024 changed slots or a journal that is half full leave none either. The first machine showed height 3 because its own disk had been rolled back, and was then full.

**Not fixed,** and no fix was tried. Forgetting the rotation would let in a thief with the replaced key, who looks the same. Keeping a jump past the machine's own rotation, when `keys` holds that key, might close this case,
but not the other three. The lock-out ends once either machine reaches a node with the block.

**Test.** `TestAPeerThatMissedItsOwnRotationTalksToOneThatRotatedTooOnAFullDisk` reports the case as an expected failure, and checks that the block ends it.
Without any one of the full disk, the machine's own rotation and the reboot, it holds the two to 5 s.

**Wrong guess.** That a full disk and a restart suffice. The first directed case had only those, and the two talked.
