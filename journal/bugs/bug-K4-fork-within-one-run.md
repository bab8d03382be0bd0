# K4: a fork by signers that were restored with their memory

**Found by.** The project's records, and then in the simulation. Two worlds with one seed stand for the two lives of an image. It was not tried on real processes.

**Showed as.** The lost branch had revoked a machine, and the live one had admitted a newcomer.

| The lost head is | What happened | The way out |
|---|---|---|
| Up to 256 blocks below the live one | The fork alarm shows, and the revocation is not in the log. `recover` finds nothing to do. | Revoking again works. The lost branch's machines must join again. |
| Further below | Its machines jump to the live head, and **take the revocation back**. The fork alarm shows. | Revoking again works. |
| A little above | The servers stop with the gap alarm, and no fork alarm. `recover` refuses, since the machines offer blocks that do not fit, and no roster is fetched. | Restart the servers with those machines away, as the manual says. That leads to the last row. |
| Far above | The other machines jump to it, and the servers stop with the gap alarm. `recover` goes on from it, and **drops the live blocks with no fork alarm**. | Repeat what was done since the restore. |
| Above, after the signers have begun a run | The branch was superseded, and **the newcomer was revoked unasked**. | Fixed, as below. |

The last row is the likely one, because a restored host's clock is soon corrected, and that begins a run.

**Cause.** Runs are all that shows where two heads parted. Signers that begin a run late make the blocks before it look shared, so a machine that joined in them seemed to have been revoked on the other branch.

**Fix.** For the last row only. A machine that joined after the last shared epoch began was never on a branch that has not given out its address, or has another machine there. [K5](bug-K5-newcomer-revoked-for-a-lost-branch.md) has the same rule for lost credentials, and the same case remains: the lost branch gave that address to a machine that has gone. The rule is not used once a log has reused an address.

**Tried and undone.** About 30 lines had a server take a lower head for a rival if its own log has another block at that height. The signers revoked the machines from before the run that the rival lacked, left later ones to the operator, and superseded the rival's run up to its height. A machine with evidence of a fork showed its head, and moved to one that superseded it.

That healed the first row in a few seconds, kept the newcomer, and passed the existing tests of forks. It was undone for these reasons:

- A supersession names a run and a height, and no block. After two restores of one image, superseding one lost branch covered the other. That branch's machines **took back a revocation, and the fork alarm stayed off**. Without the change they keep it, and raise the alarm. To name a block would change signed bytes.
- It did not help the next three rows. A machine that jumps has dropped the lost roster before a server can ask for it.
- It would end the alarm that lying signers raise, within seconds.

Repeating the revocations without superseding was not built. A server would hold that rival for ever, and the leader holds some denials back while there is one.

No node can mend the rows that jump. These runs show a machine the same checkpoints, and it keeps no blocks between them:

1. It was off for 300 blocks.
2. It was off while the servers went back, with their memory, and sealed 300 other blocks.

**Cost.** None.

**Tests.** `TestAMachineThatJoinedBeforeRestoredSignersClocksLeaptStays` fails without the fix. `TestARestartHealsAHigherBranchThatWasLostWithinOneRun` follows the manual. `TestTwoBranchesThatWereLostWithinOneRunKeepTheirRevocations` is an expected failure, and fails outright with the change that was undone.
