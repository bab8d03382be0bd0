# No success from an old head

## The problem

`revoke laptop` on a signer that was behind found the name's old holder, said "already gone", and exited with 0. The new holder
stayed in. If the old holder was still in at that head, the command waited for the log, saw that machine's end and said "Revoked".
"That is so already", "none is cut off" and a repeated `sign` had the same weakness.

## Options

| Option | Against |
|---|---|
| Require a signer that is ready | One that was cut off after it started is still ready. And one signer must revoke with all else down. |
| Require a recent beacon | It is up to 10 s old at best, and depends on clocks. |
| Seal an empty update | Every machine pays for a command that does nothing. |
| **The roll call of start-up, with a new nonce** | One round trip through a replica. Signers of any version answer it. |

A receipt can go out before the signers have seen its seal, so a quorum at our head is not enough if one reports a lock above it.
The call then waits for that block. The reports are of one moment, so a busy log does not keep it waiting.

## Revoking first

`revoke` confirms afterwards. Names and addresses pass on only when their holder has gone, so an old head can aim at a
machine that has gone and never at another one that is in. Asking first would hold up the notice in just the outage that it is for.
An address or an old node key means nothing once its machine has gone, so on the second look such a text keeps its first meaning.
A machine that turns out to be missed is named and not revoked, since the operator has not seen it.

`disable` and `pardon` are left alone: they must work without a quorum, and claim nothing about the log.

## Queries

Queries were first left at the node's own head, with a caveat in the manual. That was wrong: a signer that missed a revocation and came
back alone said "Yes" to `why`, and listed the machine as trusted, in the list that the no-quorum runbook turns into tokens.

| Option | Against |
|---|---|
| Warn on standard error | A script sees exit code 0. |
| Accept a recent beacon, or remember a roll call | `revoke` on one signer, then `why` on another, could still say yes. |
| Confirm inside each route of the daemon | The dashboard, the lab and `revoke` read the same routes, and must work without a quorum. |
| **The command calls the roll first, unless given `--local`** | One round trip for each query: see [queries.md](queries.md). |

Replicas had no such call. Signers dial every replica and answer a roll call from any, so it needs no leader and no new message.
A machine cannot call the roll, so its answers say that they are its own. `disable` now asks before it calls a secret wrong.

The promises driver passes `--local`. Without it, `export` would give a lagging node time to catch up, and hide the lag from the check.

## Tokens

A repeated `token create --csv` keeps or replaces each row by its uses and withdrawals. A signer's own tokens are no exception: a
restored backup lacks their uses, and any signer can withdraw them. So the command confirms first whenever a wanted name has a row.
It has no `--local`, because it acts on the answer.

A token that the signer does not list is judged from its grant: the log has its uses, its withdrawal and whether its issuer is still a signer.
Refusing such a run would leave no way to repeat it once the issuer is retired. Replacing every unlisted token would leave two that work for one name.
For that reason another issuer's withdrawal of lost tokens is not held against them: only that issuer knows which it lost.

`token withdraw` reads no count. An admission does, but an old head can only count too few, and the log checks again.

## Times in an audit

`audit --at TIME` stopped at the first block stamped later, so one false stamp moved the answer. A file holds no second clock.
Refusing every time after any step back would let one leader with a slow clock spoil the rest of the log, so only the two blocks
beside the time must be in order with all others. False stamps that stay in order remain invisible.
