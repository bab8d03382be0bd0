# Wrong answers that look like right ones

A model wrote a script for each, which fails, and passes with `control`. In each pair of runs the node reads the same bytes. A is the script, and B needs the other answer.
A refusal would be safe in A, so the last column says what it would cost in B.

| Script | A | B | Why it is not refused |
|---|---|---|---|
| `revocations/late-repeat-revokes-the-replacement` (KE2) | A job repeats `revoke till7` after a replacement has joined | The revoked host has joined again as `till7` on a leaked token, and the operator revokes it again | B is an emergency, and a refusal leaves the thief in. A is mended by joining again. An identity in the job is safe in both. |
| `commands/persons-name-revokes-a-machine` (KE2) | Under `Name,Host`, the row `anna,till7` is a person and a machine that never joined | It is a machine and its rack | The manual of 0.7.0 accepts B. A needs every name in the file to be a machine's, and no host to be one. Going by letter case would mend only the script. |
| `signers/keep-by-a-free-name-keeps-thiefs-machine` (KS13) | The thief admits `till7` after the cut-off | The operator does | Every machine that `--keep` is for looks like this, so no name could be given at all. The manual says when to give identities. |
| `monitoring/denied-machine-is-called-trusted` (KW6) | A denial is held only by nodes that the quorum cannot reach | Those nodes are off, and there is no denial | A lone denial needs no quorum, so queries would have to wait for every signer and machine. |
| `tokens/old-disk-revives-a-permit` (KS17) | A copy of the signer's directory is put back, from before an unsealed withdrawal and the day's fetches | The directory is moved to a new disk | A copy can be told, but not from a move, and a snapshot not at all. Ending permits at a move stops unattended enrolment. The withdrawal had exited with 5. |
| `recovery/nameless-machines-name-is-given-again` (KS11) | The machine that only lost blocks knew is called `till7` | It has another name | No machine could join until every such machine had been on, or was revoked. |
| `signers/two-signers-cut-off-by-the-thiefs-clock` | Every clock that the signer can read is 10 s slow, and the machine joins after the cut-off | They are right, and it joins before | The script steps a running clock, which a signer could notice, but a clock that is slow from the start does the same. Networks of two signers would lose cut-offs by time. A height is safe. |
| `audit/slow-replicas-backdate-an-audit` | The replicas date a join 10 s early | It was 10 s earlier | An export has no other time, so `--at TIME` could never answer. Signers could refuse wrong dates, but then wrong clocks would hold up revocations. |
| `trust/away-machine-follows-stolen-quorum` (KS15) | Retired signers' keys are stolen, and seal another history | The signers were never replaced | P6 forbids a machine to wait for a second opinion. |

## What 0.9.0 leaves

Most rows above were mended after all, by refusing in B and naming the way out, or by putting the missing fact in the log. That was the wrong guess of this page:
it held the node's inputs fixed, where a design can add to them. So each pair below also says why no further input helps.

| Limit | A | B | Why no design tells them apart |
|---|---|---|---|
| A paused node acts after its command has given up | The node is frozen just before it acts | It is frozen just after, before it answers | The command reads the same bytes in both. A deadline in the request only moves the freeze to just after the check. So the command exits with 5, and says that the outcome is unknown. |
| A forward by name binds to a new holder | The forward was bound, no disk took that, the holder was replaced, and the host reboots | The forward starts for the first time, after the replacement | The disks are identical and memory is gone. Nobody else knows of a local forward. Refusing every forward by name while the disk is full would break B's traffic for a fault of the disk, against P6. `NAME@IDENTITY` is safe in both. |
| An agent of 0.8.0 ignores a release | Approvers release the denial | They do not | The released program skips the frame, and keeps a denial until its machine's end or its signer's removal is sealed. Only another program on that machine could differ. It errs by blocking. |
| While agents of 0.8.0 are supported, a recovery can give a lost machine's name again | The machine that only lost blocks knew is called `till7` | It has another name | All that survives is the pages of agents of 0.8.0, whose bytes are fixed and hold no name. [Bindings](roster-bindings.md) tried a second root for that time, and says why it failed. |
| While they are supported, an address is reused after about 62,000 admissions | | | Those agents derive an address from the slot, so fresh addresses need slots that are never reused. The design weighed that at 59 MB an agent, and made fresh addresses wait for `--end-old-agents`. |
