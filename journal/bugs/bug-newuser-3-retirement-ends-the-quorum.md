# newuser-3 and storm-6: a retirement ended the quorum

**Found by.** The reports newuser-3 and storm-6.

**Showed as.** Of six signers two were lost, and a third was retired. That was sealed, and nothing could be sealed after it.

**Cause.** `checkQuorum` exempted every removal, though only a theft is urgent. It also compared only the votes of the signers that stay, so a removal counted as no change of votes.

**Fix.** Only a stolen signer's removal is exempt. A retirement stops its signer's admissions at once, and is submitted when those that stay could make a quorum. If a lost signer is removed first, the approvers renew the retirement unasked.

**Wrong guesses.** Narrowing the exemption alone changed nothing, because of the second cause.

**Cost.** Lying replicas can hold a retirement back, as they can any seal. Removing a stolen signer can still end the quorum, and so can a signer that is lost after the change was submitted. A signer of 0.9.0 submits the change without the check.

**Test.** `TestARetirementThatWouldEndTheQuorumWaitsForALostSignersRemoval`, `TestAStolenSignersRemovalNeverWaitsForTheReplicasWord`, and `retirement-ends-the-quorum` in `newuser` and `storm`.
