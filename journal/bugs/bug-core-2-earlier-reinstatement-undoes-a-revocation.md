# A `revoke` that exited with 0 was undone by an earlier reinstatement

**Found by:** core-2, in the testing of 0.10.0 on real processes.

**Showed as:** The machine had "already gone", and came back when an approved reinstatement that had timed out was sealed.

**Cause:** The log had no statement that could outrank the proposal.

**Fix:** The request is logged, and overtakes every earlier proposal to let the machine in. See [Requests that find nothing to do](../requests-that-find-nothing-to-do.md).

**Test:** `TestARequestThatFindsAMachineOutOvertakesEveryEarlierProposalToLetItIn`, and `suspensions/earlier-reinstatement-undoes-a-revocation`.
