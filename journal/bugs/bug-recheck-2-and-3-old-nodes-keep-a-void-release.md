# recheck-2 and recheck-3: nodes of 0.9.0 kept a void release

**Found by.** The reports recheck-2 and recheck-3.

**Showed as.** A signer that had missed a discard completed a release while it was out of reach, and sent it on its return. Nodes of 0.9.0 kept the release, which is never sealed. Their agents refused that signer's later revocations, and their leader stopped sealing.

**Cause.** The signer sent the release on its first link, before it had read the blocks that it had missed.

**Fix.** A release that is completed without any link waits until the signer has one, and has tried to catch up. The signer does not mail that proposal meanwhile either.

**Wrong guesses.** Signing later denials one epoch ahead would get them past old nodes, but a true release would then not end them.

**Cost.** Such a release leaves a few seconds later, or over 10 s later if no quorum answers.

**Left.** A signer that still runs 0.9.0 sends the void release, as does one that has links but is behind. No message makes a node of 0.9.0 drop it. While too many signers hold it, the released signer's own denials stay unsealed, and another signer must revoke. `replica/released.go` keeps the rest of the log going then, so it stays for as long as signers of 0.9.0 are supported. `recheck/void-release-stalls-old-signers` is the expected failure.

**Test.** `TestASignerThatWasOutOfReachSendsNoVoidRelease`, `TestAReleaseThatIsCompletedOutOfReachNeedsNoReplica`, `recheck/void-release-stalls-an-old-leader`, `recheck/old-agents-refuse-a-signer-after-a-void-release`.
