# Switching to version 3, and knowing each node's release

**Problem.** A network of 0.8.0 must reach version 3 of the rules without a stop (U2, U3), and approvers must see how many old agents remain (U5). No node of 0.8.0 says what it runs, and its relays pass on only the frames that they can read.

## Who decides that the switch is due

| Option | Verdict |
|---|---|
| The leader proposes it | No. The coordinator is trusted for nothing, and an early switch stops the old signers. |
| A logged "I am upgraded" from each signer | No. Version 2 has no room for it, except as a fake token key, which is what version 3 removes. |
| Each signer hears the others, and approves the same ordinary change | Chosen. It needs no new rule, and forcing it is the same proposal made by hand. |

A signer signs its release over the nonce of the round in which signers already prove their presence. So the switch has no timer of its own, and a word cannot be replayed.
A signer that proves its presence without that word counts as old again, which covers going back before the switch. One that is merely off keeps its last word, in the others' memory only.
A replica's word is unsigned, on its authenticated link. If it lies it harms only its own service.

The first draft also waited until no denial was open. A proof of theft stays open for good, so that could wait for ever. The switch now waits only for what a new epoch would void or end.

Each signer at first judged "no other change is open" from its own proposals. The test of 0.5.0's backups showed two signers, which had been off, approving the switch a moment before the mail with an open change reached them. That voided the change, and ended a stored notice that they lacked.
So a signer's word now also says whether it is busy with such a thing, and the switch waits for every voting signer.

## How a machine's release passes old relays

| Option | Cost for 40,000 machines | Verdict |
|---|---|---|
| A new kind of frame | none | Old relays drop it, so an upgraded machine under an old root would look old. |
| The last free bit of the conditions | none | It says "0.9.0 or later" and never more. |
| A second signed report | 40,000 more signatures and about 3.6 MB a poll | A relay could drop just that one, and the two can be verified out of order. |
| The top 24 bits of the signed height, when the nonce asks | about 5 more bytes a machine | Chosen. |

Polls of old servers and of starting signers do not ask, so they get plain heights. A random nonce asks by accident once in 2^48 polls.

## Tests

The simulated tests of the signer cover each server being the last, an open change, a signer that goes back, and a replica that forges a signer's word. `e2e/upgrade` runs real processes of 0.8.0.
Its first run found that old agents stuck at the switch, because they were sent pages with the new bindings.

## Quicker tests

Simulated tests own their clocks, so their set-up functions now make them parallel. On 32 cores shared with other work, the agent's tests went from 118 s to 30 s, the replica's from 69 s to 23 s, and the signer's from 180 s to 41 s. These are single runs, and the later ones used `-short`.
Subtests are not made parallel unasked, since a parent may add up what they did.

`-short` also skips the floods, which keep every other package of real processes waiting, and the round of faults, which takes minutes of real time.

## Quicker CI

Lint, the old releases, the mutants and the comparison's tests measure no time, and now run side by side. The rest take turns.
The outside cases were the largest part: 297 of them averaged 23 s, which for all 455 is 11 minutes at 16 at a time. A sample of 59 used 278 s of processor time in 1,195 s, and passed on a host with a load over 60. So they now run one to a core.
Running the mutants beside the outside cases was not tried: they fill every core, and some cases have limits of a few seconds.
The tests of `e2e/hosts` that ran one after another now run side by side too. On a busy host the package went from 356 s to 94 s, in single runs.
