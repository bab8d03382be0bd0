# A quorum carries out an overtaken denial

## The problem

Approvals count for one epoch. In 0.10.0 an approved revocation or removal that lost a race with any other change stayed in force only where it had arrived.
Machines that were off or new talked to the thief, and a stolen key went on admitting (doubts-2, -3, -4 and -23). `TestD6NoChangeUndoesWhatMachinesEnforce` accepted that if an alarm was raised.
It now requires the log to agree with what a quorum of signers refuses, and 10 of its 40 seeds fail on 0.10.0.

A node cannot simply take approvals of an earlier epoch. A thief who holds the last approval could then complete any proposal that people thought void, months later.

## The options

Only the last was built. The others were judged by reading the code.

| Option | Against |
|---|---|
| Signers approve again unasked, as in 0.9.1 | It was removed for the bugs that it caused. |
| Nodes pass stale denials on, with a quorum's certificate | A new form that agents of 0.10.0 cannot read, and digests that differ in a mixed fleet for as long as the denial lasts. |
| Version 5 of the rules, in which a quorum's votes remove the key | It closes the hole best, but protects no upgraded network until another switch. |
| Voters refuse a change while they hold an order | The order can still arrive between their votes and the seal. |
| **A heal without `Final`, and voters that refuse the key** | The key stays in the authority until people repeat its removal. |

A heal is valid by the rules of 0.10.0, so every agent applies it. A signer votes only for a denial that it enforces itself, so a quorum's votes mean that honest signers took it in its epoch.

## Details that mattered

- **One vote for each subject.** A replica kept one heal vote for each signer. A denial that only one signer holds would have taken that place for ever. Signers vote for eight subjects a second, in turn, since each sealed heal voids all votes and a large proposal has 313 parts.
- **The crossing.** If the last approval comes as the seal is on its way, only that signer has the denial. By reasoning that is about one round trip of the three that a seal takes, so a good share of real races. For one second after a change, a signer therefore still takes a complete proposal by mail, if its approvers are still current. A thief could have completed it a second earlier anyway.
- **Voters must not stall the log.** A leader may lack the removal, and one needed signer may be alone in holding it. So each signer tells the replicas whom it suspects. The leader leaves a key out only if the other running signers are no quorum, so a liar who is not needed censors nobody.
- **A leader of 0.10.0** cannot hear that. At first voters refused all the same, so that a hijacked coordinator could not switch the check off. A tester then stopped a half-upgraded log with one update of the stolen key (quorum-2). Voters now refuse only a replica that has said that it listens, and remember that until they restart.
- **Pending removals bar nothing.** The leader seals a key's open holds before its removal, and those may be honest.

## Wrong guesses

- **Revoke a machine that the laxer removal kept.** A revocation needs no memory of having been done. But two older cases let the operator accept such a machine, and failed. That version also read the settled proposals of 0.10.0, and would have revoked an accepted machine at the upgrade. The signer now stores the machines when the epoch ends, votes to suspend them, and then forgets them.
- **A suspended machine can be called `suspended`.** After the repeat it is also cut off, and `resume` would not let it in. `show` now says `cut-off` first.
- **Voters alone can discount the key's approval.** In 3 of 160 further seeds of D6 the suspected signer gave the last approval, and counted its own. It now refuses to approve. Three more seeds failed because the test did not count a suspension as a refusal; two of those fail on 0.10.0 too.
- **Only a command that already waits needs to wait for the heal.** In 10 of 48 races on real processes, `approve` exited with 3 and the machine was then revoked. Its second call had come just after the change. That call now waits too.
- **A timer that always runs.** It drew from the simulation's randomness in every test. It now runs only while something is overtaken.

## Cost

A good machine that joined after the cut-off needs `resume` as well as `sign --again`, if its signer's removal was overtaken. While old agents are supported it is revoked, and must join again.
While a removal is overtaken, each signer reads all credentials once a second. No figure was measured at full size.

## Not fixed: a lower budget (doubts-16)

A hold names a ticket and no date. So two runs look the same to every node: an honest signer that was cut off revokes four machines just before the budget is lowered, or a thief does so just after.
Taking the tickets away would lift the honest revocations, which `TestAHoldOutlastsACutInTheBudget` forbids. `signer release` followed by `signer refill` makes that choice today, with a plan that lists who comes back. No change was tried.
