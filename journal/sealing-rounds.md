# Rounds, statuses and the leader's patience

Sealing is two-phase voting with a lock, as in PBFT and Tendermint. What is particular here is that signers never talk to
each other and have no timers: an untrusted coordinator drives every step. These are the choices that followed. Unless a
figure is given, they were reasoned and then tested, not measured against each other.

## A status signs only the height and the round

The first design had a status sign the signer's lock too, as PBFT's view change does. PBFT needs that because a replica
checks the new leader's choice of block against the quorum of view changes. Our signers never do: a lock yields only to a
quorum of prepares from a later round, whatever the statuses said. So nothing would have read the signed lock.

| Option | The proof that opens a round |
|---|---|
| Sign the lock | 8 different statements, with a type and a checking routine of their own |
| Sign height and round (chosen) | 8 signatures on one statement, checked by the same function as a seal |

The lock still travels with a status, unsigned, with its own proof. A coordinator that hides it only gets refused.

## A roll-call report is not a status

They hold nearly the same fields, and one message for both looked simpler. But any signer may call the roll. If reports
opened rounds, one lying signer could collect a quorum of them, show the leader a proved higher round, and do it again
before each seal: a stall by one liar under an honest coordinator. With two statements, only a coordinator can open a round.
A report does sign its lock, since there a relay that hid the lock would do harm.

## When to give a round up

| Option | Problem |
|---|---|
| At the first refusal | One liar refuses every round, faster than the honest signers can sync a vote. |
| Only when a quorum is impossible | With 8 of 12 up and one of them prepared on another block, 7 votes and 1 refusal wait for ever. |
| After a fixed timeout | A liar's refusal plus honest signers slower than the timeout never seal. Plain silence also burns rounds, each a synced write on every signer. |
| Proved news or an impossible quorum at once; unproved refusals after a wait that grows; silence never (chosen) | A real split with a bare quorum costs 300 ms. |

`TestThreeLiarsDoNotStallQuickOrSlowSigners` runs nine kinds of lie against quick signers, which seal in round 0 with no
wait, and against signers that take 1.5 s to answer.

## Validity is not checked again for a prepared block

Signers refuse blocks with updates from a key that a removal notice suspends. That rule changes with time. If some signers
lock on a block and the notice then reaches the rest, the locked ones can vote only for that block and the others never
will: no quorum, for ever, and the removal itself cannot be sealed. So a quorum of prepares stands in for the check. It
holds at least five honest signers that did check. The price is one last block from the suspended key.

## A reported head carries no proof

The first design adopted "the highest proved head". Proving a head to a node that is epochs behind takes the chain of
authority changes, which the feed already delivers. Believing an unproved one would let a liar hold a start up for ever. Instead a
report counts only when the caller's own head has reached it. A false height just never counts, and the same code serves
signers and replicas.

## The commit carries a hash

Blocks are up to 1 MiB and go to 12 signers. Sending the block with the commit too would double that. Sending it only to
those that have not prepared yet would still resend it to the slowest four every time. So the signer keeps the last
offered block in memory and asks for it if it has restarted.

The leader checks votes one at a time as they come and ignores those after the quorum: 16 checks, 0.50 ms in all. Batching
them was not tried. It would save CPU, but put all the work after the last vote, where now there is one check.
