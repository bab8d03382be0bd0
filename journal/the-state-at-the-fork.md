# The state at the fork

## The problem

A heal compared the log's head with the rival's. Two heads cannot tell what the rival did from what it inherited, nor from what an earlier heal had carried over. So a heal undid acknowledged tags, resumptions and reinstatements (upkeep8-3, core-11).

## Options

| Option | Why or why not |
|---|---|
| Go by the heights and counts in the two rosters | A rename rewrites the height of every tag, and a reinstatement resets the counts. It guesses. Not built. |
| Undo the log's blocks back to the fork | It reads only the blocks since the restore. But a heal's and a removal's effects on tags and counts cannot be undone from their entries. Not built. |
| Replay the log up to the fork | Chosen. It is exact and checked by the state's hash. An earlier trial took 0.12 to 0.23 s for 4,006 blocks, which suggests 9 to 17 s for 300,000. That size was not run. |

## The design

The two heads still give the candidates. The state at the fork only excuses some of them, so whatever it cannot tell stays as strict as before.

- Only a machine that the log has changed since the fork needs the replay. Other revocations are voted for at once, in a heal that is not final.
- The replay runs on the event loop, 256 KiB at a time. The lanes beside the loop are the disk's, and a long job there would hold up votes.
- If the fork's height is known only within bounds, a machine is excused only if the states at both bounds excuse it.
- A sealed heal belongs to a rival's branch if it names that head, or a stretch that the rival continues.
- A rival that reinstates a machine, revokes it and reuses its slot leaves no trace of it. But it counts an admission that took no address. Signers compare the counts, and if one is unexplained they excuse no revocation.

## What is left

- Below a recovery signers differ in their blocks, and a heal needs equal votes. Such a fork keeps the old rule, and Q40 with it.
- If the first heal had no need to list a machine, because the log had restricted it too, a higher head of that branch restricts it again after approvers have let it in. Nothing says whether the lower head had that act.
- No alarm names the machines that an unexplained admission has revoked. `log` lists them.
