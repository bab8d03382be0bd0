# recheck-6: machines vouched for a head that was old

**Found by.** The report recheck-6.

**Showed as.** A signer that was cut off together with its office turned the present time into its old height, and a good machine was shut out.

**Cause.** Without a replica, the signer took the word of machines that its head was the latest. Only a quorum can know that.

**Fix.** The signer asks the other signers, in the way that a machine does after a loss, and needs a quorum's signed answers. Machines carry that question if its nonce starts with the asking signer's key, so a server still cannot take over a machine's question. The machines' own word, and the row that marked a cut-off as doubted, are gone.

**Wrong guesses.** That signers cannot reach each other without a replica.

**Cost.** With the replicas down, a time after the last stamps needs a quorum of signers that have not restarted since, and an upgraded machine between them. Otherwise the command exits with 3 and offers a height.

**Test.** `TestASignerThatIsCutOffWithEveryDepotTakesNoTimeForItsOldHead`, `TestInAnOutageAQuorumConfirmsTheHeadOfACutOffThroughMachines`, `signers/heir-cut-off-with-its-office-dates-too-early`.
