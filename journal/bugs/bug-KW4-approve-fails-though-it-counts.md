# KW4: `approve` failed although its approval had taken effect

**Found by** reading, by a model, and then shown on a signer with a read-only disk.

**Showed as** exit code 5 for the last approval of a revocation that the others had sealed.

**Cause.** The approval leaves at once, and the answer waited only for the signer's disk.

**Fix.** When that wait fails, the command asks whether the proposal is sealed or enforced. If so it goes on to the receipt, which needs only the replicas' disks.

**Left.** An approval that is not the last, and was not stored, still gives exit code 5 and "may have left". Nothing proves that another signer has stored it. A hung or read-only disk also costs the command its `--timeout` first.

**Tests.** `TestAnApprovalThatWasNotStoredSucceedsOnlyIfItsProposalIsSealed`; `approvals/approve-fails-though-it-counts`.
