# 6.58 A proposal that was made again missed some signers for 10 s

**Found by** independent testing of discards, by a model.

**Showed as** signers that lacked a proposal which had been discarded and at once made again. 0.7.0 does not have it.

**Cause.** The signer and each replica hold back a large body that they have just sent, though the receivers had dropped that copy at the discard.

**Fix.** A proposal's mail ends in an edition, which changes whenever one of its approvals is given again. So it is no repeat, for the signer or a replica. The edition follows the frame, where no release reads.

**Cost.** A few bytes for each mail of a proposal.

**Left.** A signer of 0.7.0 writes no edition, so an upgraded replica still holds its repeat back until the next comparison.

**Tests.** `TestAProposalThatIsMadeAgainLeavesAtOnce`; `approvals/proposal-made-again-goes-missing`.
