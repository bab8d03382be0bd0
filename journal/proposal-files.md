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
