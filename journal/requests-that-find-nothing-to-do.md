# Requests that find nothing to do

## The problem

Version 4 of the rules made shutting out reversible. A `revoke` or `suspend` that found its machine out signed nothing, so a
resumption or reinstatement that had timed out earlier stayed valid, and undid a command that had exited with 0 (core-1, core-2).

## The options

| Option | Why not |
|---|---|
| Always sign a new hold. | It works for suspensions only, and each repeat would spend a ticket. |
| Ask a quorum whether it has approved a way back in. | Four approvers of 12 can all be outside a quorum of eight. |
| Have approvers cancel when they see the request. | The command would have to wait for approvers that are off. |
| A new rule by which voters refuse the older proposal. | It is the only one that binds a hijacked leader, but it needs a new version of the rules. |
| **Log the request, and let proposals name the latest one that they follow.** | Chosen. It changes no format and no rule. |

## The design

The request is a `Sought` record, which the rules already take for any machine. Servers keep its height for each machine. A resumption or
reinstatement has the latest such height of its epoch in the upper half of its nonce. Signers and the leader pass over a proposal with a lower one.
After the seal the command looks at the machines again, and blocks any that an earlier request has let in meanwhile.
One signer's resumption has a sequence number, so the record orders it too.

The first plan had the leader require an equal height, so that a thief could not sign a future one. But signers are upgraded before replicas,
so a leader can lack a row that the signers have, and it would then refuse good proposals for the rest of the epoch. The leader now
refuses only a lower height, and approvers refuse one above their own head.

The first version gave the record the command's reason. The test of the API's story then saw a second `note` event for a retry, which the manual
rules out. So the record names only identities, has no reason, and is no event. `meshlock log` shows it as `sought`.

## What it costs, and what is left

- Each repeat seals a block, and so needs a quorum. It voids the open proposals to let those machines in, and a script that repeats can keep doing so.
- A leader that is hijacked, or runs 0.10.0, can still seal the older proposal.
- `depot close`, `--depot` and `--owner` name every machine of theirs that was ever revoked, at 34 bytes each.
