# recheck-2 and recheck-3: nodes of 0.9.0 kept a void release

**Found by.** The reports recheck-2 and recheck-3.

**Showed as.** A signer that had missed a discard completed a release while it was out of reach, and sent it on its return. Nodes of 0.9.0 kept the release, which is never sealed. Their agents refused that signer's later revocations, and their leader stopped sealing.

**Cause.** The signer sent the release on its first link, before it had read the blocks that it had missed.

**Fix.** Only in part. `replica/released.go` has an upgraded leader keep the rest of the log going, so it stays for as long as signers of 0.9.0 are supported.

**Wrong guesses.** Holding a release back until its signer had tried to catch up. That let the revocation which it should end be sealed first ([resign-1](bug-resign-1-held-release-loses-to-its-denial.md)), and was undone.
Signing later denials one epoch ahead would get them past old nodes, but a true release would then not end them.

**Cost.** None.

**Left.** The void release is still sent, and no message makes a node of 0.9.0 drop it. A leader of 0.9.0 stops sealing, so upgrade the replicas first. While agents or too many signers of 0.9.0 hold it, the released signer's own denials are refused there, and another signer must revoke.

**Test.** `TestSignersThatKeepAReleaseWhichTheLeaderLacksStallNothing`. The expected failures are `TestASignerThatWasOutOfReachSendsNoVoidRelease`, `recheck/void-release-stalls-old-signers`, `recheck/void-release-stalls-an-old-leader` and `recheck/old-agents-refuse-a-signer-after-a-void-release`.
