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
