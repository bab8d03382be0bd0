# A void removal revoked a machine that had been released

**Found by:** tally-4, on real processes.

**How it showed:** A retirement that would revoke a machine was replaced by one with `--release`, which was sealed. A signer that was cut off then approved the first. When it returned, the machine was revoked for good.

**Cause:** A change's revocations are signed as plain approvals, which name no epoch. The last approver took them as its own denials at once, and sent them on each new link before it had read the other end's head.

**Open.** Three fixes were built, and each was undone because it lost something that had been approved:

| Attempt | What it broke |
|---|---|
| A retirement waits for a quorum (37ba0b1c) | [Any other change overtook it](bug-repeal-2-approved-retirement-is-dropped.md). |
| Only the revocations wait, for any node's head (79835ef4) | The removal was sealed alone if its approver died or was deaf, and a revoked machine got in (sounded-1, sounded-2). |
| A retirement waits with its revocations for any node's head, and outlasts other changes (6ea1378c) | It was lost to a restart, a release or a spent budget, as were the revocations of a cut in the budget (together-1 to together-3, together-5, together-7). |

The last could perhaps be mended: keep the proposal stored until it has gone out, and let a release drop only its revocations. It would still leave two cases, in each of which two runs look the same to the approver.

- A thief's removal. In one run the approver is only deaf, and the removal must leave now, with its revocations. In the other it is cut off, and a rival with `--release` has been sealed.
- An approver that is cut off together with another node. In one run all other nodes are down, and the machine must be blocked now. In the other they have sealed the rival.

The fix at the right depth is a revocation that names its change, so that its receivers can judge it. Nodes of 0.9.0 would refuse that, so it needs a new version of the rules.

**Tests:** `signers/voided-removal-still-revokes` and both `TestAVoid…ThatALaggingSignerApprovesRevokesNothing` are expected failures. `TestARemovalAndItsRevocationsLeaveTogether` and the scripts of `sounded` and `together` guard against the attempts' faults.
