# Version 3 of the rules

## The problem

0.8.0 avoided changing the log. It stored depot closures, label withdrawals and the order of commands as fake token keys, and signers inferred the rest
from gossip and their own disks. A triage of its 80 open cases found 37 that lose data or answer wrongly, with eight causes. Five of the causes need the
log to say something that it could not. One migration had to carry all of them, and what relays, access rules and an API will need.

The constraint is that an agent of 0.8.0 must go on following. It reads the extension's first integer as the recovery height, refuses an extension over 64 KiB,
and closes a link that brings an unknown kind of denial in an old frame. So headers, summaries, credentials, approvals and denials keep their bytes.

These choices were reasoned and then tested. None was a contest of speed, so the numbers below are sizes.

## Where settings live

| Option | Cost |
|---|---|
| In the authority | Its bytes are fixed by old agents. |
| In the extension, rules included | 1,000 rules are about 10 kB. Each epoch's checkpoint is kept for good, so 1,000 changes would add 10 MB to every new machine's first sync. |
| **In the extension, with only the hash of the access rules** | 37 bytes while nothing is set. The rules are an object that a machine fetches once. |

Settings change only with the epoch, by the same approvals as any change. "A proposal against older rules is refused" then needs no code.
The switch block cannot touch the extension, since 0.8.0 replays that block and compares the state hash. So the zero value of every field means "just switched",
and the flag is `OldAgentsEnded`, not `OldAgents`.

## Token records list their keys

The triage suggested a record with only a count. Voters then cannot tie an admission to its batch without a new admission format, and a restored signer cannot list
tokens by ID. A key is 32 bytes, against about 300 for the admission that it leads to, so records list them and the admission keeps its format.

## The signature is the approval's nonce

A discard must name one approval, so that approving again makes another. A nonce in the statement would change approved denials, which old agents verify. The triage
therefore put nonces off until every agent is upgraded. But Ed25519 allows added entropy in signing, which no verifier sees.

| Option | Fault |
|---|---|
| Random entropy | A signer that lost its disk cannot name an approval that it gave in a file. Repeating `approve` makes a second live approval. |
| **Entropy derived from the count of logged discards** | None found. A signer can recompute its one live approval from the log, and generation 0 is 0.8.0's signature. |

Voters refuse a change that needs a discarded approval. Revocations and removals are exempt: machines enforce them once they have their approvals,
so a stolen approver could otherwise keep one unsealed for ever.

## The end of a denial is in the state

A denial beyond its signer's budget ends when "a sealed head shows that its signer has since spent its whole budget". The tally alone cannot show that to a machine that
syncs by checkpoints: a refill in between resets it, and a lowered budget looks the same as a spent one. So the extension has, for each signer, the first epoch whose denials count.
Only spending and a release raise it.

The first draft missed a thief who signs a future epoch. A node cannot tell that from a denial after a refill which it has yet to see, so it would block one budget for ever.
The log now takes such a denial once the budget is spent, revokes nobody, and ends all that key's denials.

## Reasons are a record of their own

Any server may seal a denial, whose bytes have no room for a reason. A note in the revocation would be lost whenever another server sealed first.

## Chunk hashes

| Option | Fault |
|---|---|
| The list of hashes in the extension | It covers only the newest block, and a node needs that block's summary first. |
| SHA-256 of the list as the body's hash | The list itself then passes for a small body. |
| **SHA-512/256 of the list** | None found. 8 KiB chunks take 0.7 s on a line of 0.1 Mbit/s, and the largest list is 4 KiB. |

## Left for later, with no migration

Updates that set a machine's tags are new kinds. An agent that meets an unknown kind follows checkpoints, and the state already has room for tags.
