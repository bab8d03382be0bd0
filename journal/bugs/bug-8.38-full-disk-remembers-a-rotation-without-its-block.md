# 8.38: a full disk remembers a peer's rotation, but cannot show it the block (partly open)

**Found by** 12,000 new seeds of the fleet's storms on d2baaf9. Seed 3063122623 fails V2 and V5, so P6.

**Showed as** two machines that were cut off together and never talked: "the credential is not the current one for its slot, as of head 267, which the disk could not store or has lost".

**Cause.** Block 267 seals a rotation of each. The first machine never gets it. The second gets it on a full disk, and then starts without its shadow, at 266.
Its journal says that 267 ended the first one's credential, so it refuses the only one that the first can show.
The journal would usually hold that head too, as a jump, and the first would fetch it and switch keys. But no jump was kept past a change of the machine's own entry (`worthAJump`).
A change of authority, over 1,024 changed slots or a journal that is half full leave none either. The first machine showed height 3 because its own disk had been rolled back, and was then full.

**Fix.** The jump is kept if a start can work out the machine's own entry in it: the stored credential with one of the keys in `keys`. Each of those was durable before it was submitted.

**What is left.** The other three cases, and a re-vouch of the machine itself. The room that is set aside is bounded, and a start can work out no re-vouch from a jump. Forgetting the rotation would let in a thief with the replaced key, who looks the same.
The lock-out ends once either machine reaches a node with the block.

**Test.** `TestAPeerThatMissedItsOwnRotationTalksToOneThatRotatedTooOnAFullDisk` holds this case to 5 s, and failed before.
It reports the same with a change of authority as an expected failure, and checks that the block ends that.

**Wrong guess.** That a full disk and a restart suffice. The first directed case had only those, and the two talked.
