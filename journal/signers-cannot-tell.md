# Approvals and denials: runs that look alike

Each section has two runs that look the same to one node and need different answers.

## K11: a removal lapses when a change ends its approvals

Signers that hold the removal when the change is sealed approve it again unasked. What remains is a removal that a node first sees, or still holds, with approvals that no longer count.

1. Honest signers approved it just before the threshold was raised, or before one of them was removed.
2. Thieves signed it afterwards, with the keys that the change was meant to disarm.

A denial has no date that can be checked. Enforcing it would let the second run shut depots out, so it lapses, with an alarm, and its approvers propose it again.
On real processes, two signers that were cut off while the others raised the approvals to three showed this. The machine talked again, `lapsed` was raised, and the new proposal lacked one approval.
`signers/removal-lapses-with-its-approvals` is the expected failure.

## K12: a machine that is a refill behind

It holds one budget of a signer's denials, and is shown another that names a later epoch. It has no later checkpoint.

1. The first budget was sealed and refilled, and the new denial is honest.
2. A thief has dated a second budget ahead.

Taking it breaks the bound of one budget in the second run. A checkpoint tells the two apart if the whole budget was spent, and [that case is fixed](bugs/bug-K12-replayed-denials-fill-a-machine.md).
It did not occur on real processes (`revocations/machine-a-refill-behind-refuses-a-denial`), since the node that brings the new denial also brings its head. It takes a node that withholds the head.

## K13: two budgets after a restart

A machine restarts with one budget in force, and another of machines above the head on its disk. It then catches up with their admissions.

1. The disk's head was old. The machine had seen the first budget sealed, and was enforcing the second.
2. A thief filled both.

Dropping the second budget would lift revocations in the first run. So both are enforced until the leader has sealed the thief's budget.
Later work (a2454cdd, `journal/one-budget.md`) gave both kinds one room. That needs blocks which agents of 0.8.0 and 0.9.0 refuse, so it must wait for a new version of the rules.
On real processes a later restart did the same, and [that is fixed](bugs/bug-K13-restart-enforces-a-refused-denial.md). What remains takes a restart between a denial and the head that follows it.
A stolen founder's key at an old head is a stolen quorum there, and can show that machine any history.

## storm-9: a stricter removal that comes second spares a kept machine

A removal that keeps some machines is sealed. A stricter one then turns up, approved in the same epoch, which keeps none. The log cannot take a vouch back, so only a revocation would shut those machines out, and that is for good.

1. Its approvers had found an intruder among the kept machines.
2. It is a first draft, from before anybody had listed the good machines, and a signer that was behind has completed it.

Approvals have no date. Revoking unasked would erase up to 1,000 good machines in the second run, though nobody approved a revocation. So the cut-off moves, and the kept machines stay.
[An alarm and the commands now name them](bugs/bug-storm-9-stricter-removal-spares-a-kept-machine.md). Cutting them off reversibly needs a block that 0.9.0 refuses.

## K63: a cut of the budget ends a denial

A machine holds two denials by one signer. The log then shows a budget of one, spent on the first.

1. The signer was cut off, and had missed the change.
2. A thief signed both after the budget was cut to limit him.

Enforcing the second breaks the bound of one budget in the second run. So it ends with an alarm, as S10 says. `revocations/budget-cut-ends-a-denial` shows that on real processes, and requires the alarm.

## K9: an old denial of an `unknown` machine's slot

After a recovery, the roster has only two bytes of a slot's holder, and an old denial matches them.

1. The denial was never sealed, and its machine still holds the slot.
2. It was sealed in the lost blocks, and a machine with the same two bytes took the slot.

No node has more than those bytes until the holder shows its credential. Dropping the denial loses a revocation in the first run, which is far likelier.
This was not tried on real processes, since it takes about 65,536 such recoveries.

## K14: a thief's tokens fill the servers' memory

A server is asked to record one more token, at a rate that the limit allows.

1. An honest signer has issued many over the years.
2. A thief is issuing them.

Servers must refuse a key that was recorded before, or replay would differ between them. So none can forget a key without a new version of the rules.
[The rate is bounded](bugs/bug-K14-thief-fills-servers-memory.md). The total was not tried on real processes.

## K16: a token that no list shows

A signer of 0.8.0 has lost its data. That release logged no tokens.

1. It had issued a token before the loss.
2. It had not.

Every server's disk is the same in both, so no list can differ. Refusing all such tokens would end good ones at the upgrade, and `token withdraw '(lost)'` does that on request.
`upgrades/label-withdrawal-misses-unlogged-token lost` has such a token on real processes.

## A mistyped label ends the tokens labelled `(lost)`

In a network that began under 0.8.0, `token withdraw` is given a label that no logged token has.

1. It is the true label of a token whose row was lost, and that token has leaked.
2. It is a typing mistake.

The true label is on no disk. Ending a token too many costs a new token, and sparing one lets an intruder in (upkeep-3). So the command ends them, exits with 4, and says so.

## A release for good, without its removal

`signer remove --release` sends two denials. The suspicion was that the release alone might be sealed, and leave a current signer unable to revoke alone.
Both have the same approvers, and the removal suspends the signer until it is sealed. 900 seeds of `TestG2DiscardsReleasesAndThresholdsRaceASignerThatReturns` never showed the release alone.
A thief who gives the last approval can still withhold the removal. That signer then needs approvals for each revocation until it is replaced.

## K44 was already fixed

A dead signer's denial of an `unknown` machine is sealed, in 0.9.0 too. Its test was still marked as an expected failure. It is now strict, and also runs while agents of 0.8.0 are supported.

## The simulation

`TestG2DiscardsReleasesAndThresholdsRaceASignerThatReturns` has operators approve, discard and change the threshold while one signer is away.
On its 60 seeds, 0.9.0 seals 7 releases on discarded approvals, revokes 2 released machines, enacts 3 proposals that nobody completed, and renews 1 discarded approval.
