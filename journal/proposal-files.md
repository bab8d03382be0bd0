# A proposal proves itself

## The problem

Four of twelve signers must approve a change, one of them perhaps on a machine with no network and no
log. An approver signs bytes and reads words. If the words come from the proposer, a stolen signer
describes "add my key" as "refill the budgets". Nothing here was measured; the options were reasoned.

## Options

| Option | Trouble |
|---|---|
| A title written by the proposer | Nobody signs it, so it can lie. |
| The bytes, described against the approver's own log | A cold signer has no log. A change holds the whole next authority, and means nothing without the one before. |
| The bytes with the current authority | The proposer could hand over a false "before", and hide what changes. |
| **The bytes with one sealed checkpoint for each epoch since the genesis** | Chosen. The cold signer needs only the genesis hash. The file grows with the number of authority changes, not with the log. |

An old but real authority does no harm: a change names its epoch, so the approval is useless in any other.

Revocations name identities, which mean nothing to a person, so the proposal also carries each machine's
credential and the reader checks the vouch on its name. The first version stopped there. That was a wrong
guess: a stolen signer can vouch for any name on any identity. A running signer therefore compares the
names with its log, and the description says whose word each name is. A cold signer still has only that word.

## No byte goes undescribed

The description is a hand-written comparison, so a field added later could be left out of it. A test flips one
bit in each byte of an encoded change, and requires different words whenever the result is still valid. It failed at once, on
the tolerance number of a policy whose tolerance is automatic. That number has no effect, but the rule is easier to
keep with no exceptions, so it is now described.

## Edits state results

`signer add`, `remove` and the rest send the wanted result, not a step. Applied to an authority that already has
it, an edit changes nothing, and the command says so. Signatures are deterministic, and a retirement's cut-off is the
signer's last vouch and not the head, so repeating a command after a crash gives the same proposal and keeps its approvals.

## Taking an approval back

A discard was local, so the others went on showing a mistaken revocation as its proposer's wish. The log accepts an approval for ever, so a discard can only ask honest signers not to count it.

| Option | Trouble |
|---|---|
| Approvals that expire, or that the log withdraws | A new version of the rules, and of no use when nothing can be sealed. |
| An unsigned message | A replica could cancel any proposal, and no other signer could pass it on. |
| A signed mark on the held proposal | Signatures are deterministic, so approving again needs a counter too. A proposal with no approvals must be kept for its marks. |
| **One signed, versioned list for each signer** | Chosen. It is bounded, has a row of its own that older programs ignore, and approving again is a new version. |

A list is sent when it changes, when a signer connects, and to a signer whose holdings disagree with it. Its version is at least the time, so a signer that lost its disk can still replace it.

A proposal that has all its approvals keeps them. It may be out as a notice, and if the signers stopped submitting it, machines would enforce for ever what the log never says.
