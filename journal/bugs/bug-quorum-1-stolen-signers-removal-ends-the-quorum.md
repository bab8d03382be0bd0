# quorum-1: a stolen signer's removal ended the quorum

**Found by.** The known issues, and then on real processes.

**Showed as.** Two of six signers were lost, and a third was removed as stolen. Three of five were left, a seal took four, and the log stopped for good.

**Cause.** The check of the quorum goes by the replicas' word, so it let every removal of a stolen signer through.

**Fix.** The exception is gone. The removal is not refused, and goes out at once as a denial. Only its seal waits, until a lost signer is retired or returns. One replica's word is enough, and the replicas together could withhold a seal anyway.

**Wrong guesses.** None.

**Cost.** Until the seal, the stolen key keeps its vote and its approval, though it can admit nobody. Its signer must keep running, since the quorum needs it.

**Tests.** `TestAStolenSignersRemovalIsEnforcedAtOnceAndSealedWhenAQuorumWouldBeLeft`, which replaces a test that required the fatal seal, and `signers/stolen-signers-removal-ends-the-quorum`.
