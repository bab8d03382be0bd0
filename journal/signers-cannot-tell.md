# Approvals and denials: runs that look alike

Each section has two runs that look the same to one node and need different answers. None of the open cases was tried on real processes.

## K11: a removal lapses when a change ends its approvals

Signers that hold the removal when the change is sealed approve it again unasked. What remains is a removal that a node first sees, or still holds, with approvals that no longer count.

1. Honest signers approved it just before the threshold was raised, or before one of them was removed.
2. Thieves signed it afterwards, with the keys that the change was meant to disarm.

A denial has no date that can be checked. Enforcing it would let the second run shut depots out, so it lapses, with an alarm, and its approvers propose it again.

## K12: a machine that is a refill behind

It holds one budget of a signer's denials, and is shown another that names a later epoch. It has no later checkpoint.

1. The first budget was sealed and refilled, and the new denial is honest.
2. A thief has dated a second budget ahead.

Taking it breaks the bound of one budget in the second run. A checkpoint tells the two apart if the whole budget was spent, and [that case is fixed](bugs/bug-K12-replayed-denials-fill-a-machine.md).

## K13: two budgets after a restart

A machine restarts with one budget in force, and another of machines above the head on its disk. It then catches up with their admissions.

1. The disk's head was old. The machine had seen the first budget sealed, and was enforcing the second.
2. A thief filled both.

Dropping the second budget would lift revocations in the first run. So both are enforced until the leader has sealed the thief's budget.
Later work (a2454cdd, `journal/one-budget.md`) gave both kinds one room. That needs blocks which agents of 0.8.0 and 0.9.0 refuse, so it must wait for a new version of the rules.
A stolen founder's key at an old head is a stolen quorum there, and can show that machine any history.

## A release for good, without its removal

`signer remove --release` sends two denials. The suspicion was that the release alone might be sealed, and leave a current signer unable to revoke alone.
Both have the same approvers, and the removal suspends the signer until it is sealed. 900 seeds of `TestG2DiscardsReleasesAndThresholdsRaceASignerThatReturns` never showed the release alone.
A thief who gives the last approval can still withhold the removal. That signer then needs approvals for each revocation until it is replaced.

## K44 was already fixed

A dead signer's denial of an `unknown` machine is sealed, in 0.9.0 too. Its test was still marked as an expected failure. It is now strict, and also runs while agents of 0.8.0 are supported.

## The simulation

`TestG2DiscardsReleasesAndThresholdsRaceASignerThatReturns` has operators approve, discard and change the threshold while one signer is away.
On its 60 seeds, 0.9.0 seals 7 releases on discarded approvals, revokes 2 released machines, enacts 3 proposals that nobody completed, and renews 1 discarded approval.
