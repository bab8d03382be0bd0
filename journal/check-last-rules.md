# A check of the last changes to the rules of trust

The checker wrote none of these changes. For each it asked whether a stolen signer or a lying coordinator could use it to lock out a legitimate machine,
lift an honest revocation, spend an honest signer's budget or stall sealing. It read the code, and then tried the cases below. Only the trials that found a fault were kept as tests.

## Faults

| Fault | Cause | Now |
|---|---|---|
| During an upgrade, a stolen signer could have an upgraded leader propose a block that signers of 0.8.0 cannot read. That would stall sealing while a quorum needs one of them. | The rules kept new *kinds* of update out of old blocks. But a lease and a tag are new bytes in old kinds, and an update enters the block even if its items are refused. The decoder of 0.8.0 rejected both blocks; no mixed network was run. | Both updates are invalid before the switch: `TestU2NoBlockBeforeTheSwitchHoldsALeaseOrATag`. |
| A stolen signer could free every name of a tag through an honest recovery. It could also reserve any name, so that only the tag's granters could admit that machine. | `recover` adopted any open recovery that covered the signer's own names, and merged the names of the rest. An empty list counted as covering, and 100,000 invented names made the honest list overflow. | A signer adds another's names only after its operator has tried to approve that proposal, or if it once had all its approvals. All four cases of `TestA5AThiefsRecoveryNeitherFreesNorReservesANameInAnHonestOne` failed before. |
| A callee could still be taken for the caller, if the machine called a second peer from the same port before the first had answered. | A port remembered only its latest SYN, so a simultaneous open of the first call looked like an accepted call. | It remembers those of the last two minutes, up to 64: `TestA3ACalleeCannotPassAConnectionOffThoughAnotherCallSharesItsPort`. |

The corner that [one budget](one-budget.md#what-it-costs) left untested is real. It is now an expected failure and a known issue. The node stays within one budget and reports the leftover, and a release ends the denials.

We considered refusing to approve any recovery that frees names which the approver could list. Two signers on either side of the cap would then each refuse the other's proposal, and the log could never recover.
So approvers can still free a tag's names, by approving a proposal that says so in capitals.

## What held

| Rule | Tried | Where | Result |
|---|---|---|---|
| One budget | A thief's denials with an absurd slot and height, and with a member's identity at a future height | Processes | One block spent the thief's budget and no other. The member kept talking. `log`, `audit`, restarts and a later join worked. |
| One budget | 300 waiting denials at the largest budget, 256, half of them of stand-ins, dated now and ahead | Simulation | One block ended them, and no other followed in a minute. |
| Leases | One approval twice, an unknown approver, a lapsed approval under a fresh lease, one that lapsed before a recovery, and one of a removed signer | The log's rules | None revoked the machine. |
| Kept machines | Removing a stolen signer that was the only granter of its machine's tag | Processes | `--keep` is refused, with the reason. The removal seals without it. The machine is back after `rules set` names another granter and `sign --again`. |
| Names | A recovery across a gap with the full 100,000 names | Simulation | It was sealed, and admissions went on. |
| Mates | The orphan's nearest mate sends it nothing | Simulation | The wait still heard the orphan. |

## Only read

No fault was found in the grants of tags, or in the permit's second check after a crash. Their authors' tests pass, and nothing new was tried against them.

- An honest signer's denials from a lost branch can spend its budget, but never more than one unit for each denial that it signed, and only once.
- An expiry that lapses leaves its note in the log. A later approved revocation of that machine may show the note, if it gives no reason of its own.
