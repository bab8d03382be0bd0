# newuser-4: an addition counted signers that could not vote

**Found by.** The report newuser-4.

**Showed as.** Three signers were added to four, and sealing stopped. They ran with another genesis, or did not run while one replica was of 0.9.0.

**Cause.** A replica listed any key that reported its health. The silence of a replica of 0.9.0 counted as a yes for every signer. Signers that said they could not vote counted too.

**Fix.** A replica lists a new signer once that has asked to follow the log from a head which the log has. A signer counts only if some replica lists it so, or as a voter.

**Wrong guesses.** None.

**Cost.** While every replica is of 0.9.0, an upgraded signer does not submit an addition whose quorum needs a new signer.

**Test.** `TestAnAdditionDoesNotCountSignersOfAnotherNetwork`, `TestOnlyAReplicasWordForASignerCountsThatSigner`, `signers/added-signers-that-cannot-vote-stop-the-log`, also with `upgrade`.
