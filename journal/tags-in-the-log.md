# Tags, amendments and access rules in the log

## The problem

Access rules need three things from the log: the rules at every head, each machine's tags, and a way to change a machine without a new join.
The shelved work had the first two, and a review of it on real processes found what was wrong. An approved retag opened an epoch, and so voided a stolen signer's removal.
One signer could strip a tag that took approvals to give. A server with such a tag could not be rebuilt. No command renamed or moved a machine.

## Choices

| Question | Taken | Also considered, and why not |
|---|---|---|
| How does a head have its rules? | Their bytes travel beside the checkpoint's summary, which hashes only their hash. A proof has them once. | A fetched object adds a state in which a head is verified and not usable. Bytes inside the extension, as shelved, replace a released field and share a cap of 32 KiB. Leaving them in every checkpoint costs 64 KiB for each of 8 or more epochs. |
| Do voters run the rules' tests? | No. A test's denial wins over every rule, on each machine. | The first design had voters keep a census of the sets of tags, and run the tests on each new set. A heal, a reinstatement or a race could still have defeated a test, and a thief could have blocked a change of rules with a set of its own. |
| Where are tags? | In the binding, with the giver and height of each that one signer added later | In the credential, a retag would end the machine's sessions until its peers had the new one. A list of the thief's retags in the removal misses those that it makes before the seal, and those in lost blocks. |
| Is a rename a new vouch? | No. The credential keeps its first name and depot, which its signatures are of. | A new vouch would let an honest rename adopt a thief's machine, and a thief's rename shut out an honest one. The machine's first claim also signs its name. |
| How is a thief's move undone? | A rename or a move gives all the machine's tags anew, so the cut-off takes them off. | The roster holds only hashes of names and depots, so it cannot put the old ones back. The price is that an honest move, by a granter, keeps a tag that a thief gave. |
| What keeps an approved amendment from acting twice? | It names the height of the machine's last one. | An epoch voids other proposals. A counter for the whole network makes any two amendments void each other. A list of used mandates gives the same command, repeated later, no new proposal. |
| Which ticket does one signer's amendment spend? | The newest, and only if it succeeds | A hold always spends its ticket, since it has no number and could be sealed later. An amendment has a number in its signer's sequence, which a refusal uses up. |
| Who may take a tag off? | Its granters, or approvers | The shelved rule let anyone, and then had names remember who had. |
| How is a guarded server rebuilt? | It joins under another name, and one approved amendment gives it the name and the tag. | An approved admission needs an action, a wait in `join` and a place in the signer's desk, for the same result. |
| What does a heal do with retags? | It takes off each tag that the rival took. If the rival moved the machine and the rules go by its depot, it takes off all. | The shelved heal waited for people to repeat every retag, while the rival's machines stayed stranded. |

## Figures

A machine replays one block, in a fleet of 40,000 with one tag each (`go test ./internal/core/trust -run - -bench Tags -benchtime 20x -count 3`, four cores of a busy Xeon VM).

| Block | Time | Body |
|---|---|---|
| One signer retags one machine | 0.18 to 0.24 ms | 346 bytes |
| Approvers retag 1,000, spread over all pages | 15 to 16 ms | 248 kB |
| A stolen signer's removal, which reads every entry | 7.5 to 7.7 ms | 792 bytes |

One amended machine widens its whole page. With one in every page, a snapshot grows from 2.33 to 2.97 MB.

## What is left

- Voters forget at a recovery which tags a free name has had. Honest signers still go by their own logs, and [so does the leader](last-wrong-answers.md). The shelved recovery carried up to 100,000 names. That was left out, because a thief that takes such a name does not get its tags.
- Evidence has the rules in its checkpoint, even for a reader that holds them. Its sender cannot know that the reader still has that epoch's.
- A signer that restarts forgets an unsealed amendment. If it then spends all its tickets on holds, the amendment can end the last hold, which raises `lapsed`.

## Wrong guesses

- That a reinstatement needed only the tags. Revoking and reinstating a machine then kept a thief's tag through the thief's removal. A reader found that, and the grants now go with the tags.
- That rules could be compared across branches by their hash. Each branch numbers its own new tags, so a heal would have waited for ever. They are compared in words, and without the rules' names, which also follow from the numbers.

## Two older faults

**What a thief can make servers keep (W30).** Replicas allowed each signer 2,000,000 keys and then 10 a second, which has no end, and a lying replica allowed any number.
The state now counts each signer's keys, admissions and records since its last refill, and the rate is deleted. Counting only live tokens would need expiry, and so a clock in the rules.
Issuing stops at half of the bound, so an honest signer gets an alarm and then a clear error, long before its closures are refused. A network that has yet to switch to version 4 keeps the rate.

**A newcomer revoked by a heal (W20).** After a recovery a machine's height of admission is lost, and the rival may have forgotten who had its address. The two heads then did not say whether it joined before the fork.
Addresses go out in order and branches part where a run begins, so the state now keeps the last address before each of its 32 latest runs, in 1 to 4 bytes each. A height in every binding would cost 5 bytes for each machine, and say no more.
The doubt remains if the addresses have wrapped, or if restored signers began their run late. The heal then revokes, and approvers can reinstate.
