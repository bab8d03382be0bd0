# Names through a recovery

**Problem.** A free name keeps its last machine's tags, by a rule of the directory. A directory begins again at a recovery, so any signer could then give those names out.

| Option | Verdict |
|---|---|
| Machines hold every free name | Not built. Their state would follow all admissions, and not the most machines alive at once. |
| Each server keeps its own rows | Not built. Voters with different disks would disagree on which blocks are valid. |
| Signers log the names after the recovery | Not built. A thief could take a name first, unless admissions waited for a new kind of record. |
| The recovery lists them | Taken. The list takes effect with the recovery, and approvers sign it. |

A signer lists what its directory has, every tag that its own head's machines have lost by the recovered head, and the last machine of each vacant slot.
It approves no recovery that leaves one of those out without saying so. It takes names from another signer's proposal [only if its operator chose that one](check-last-rules.md#faults). A cold approver has no directory, and checks nothing.

**A wrong guess.** Signers with empty disks were expected to propose short lists. On real processes they had first fetched the blocks of the one old disk, and all proposed the same.

A block has room for 100,000 names of 8 bytes. Beyond that the recovery frees the names of the tag that has the most, and tells its approvers so.

## What no design removes

In one run `ledger` joins with the tag payroll and leaves, and another machine takes its slot. In the other run `wages` does. Every server loses those blocks.
Both runs leave the same roster, as `TestA5ANameKeepsTagsThatOnlyLostBlocksKnew` asserts. To refuse the right name in each, a design must refuse every new name, or take the first option above.
