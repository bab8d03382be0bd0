# 8.22: a restored fleet waits for a height that was lost

**Found by** independent testing of restarts on faulty disks, by a model. The fix of [KS5](bug-KS3-KS5-KS8-a-restart-forgets-whom-it-shut-out.md) made it.

**Showed as** no traffic at all after every server and machine was restored, on hosts that kept running. A reboot did not help.

**Cause.** The shadow had only the height that the disk had reached. A start on an older disk wrote that to `keys`, and passed nothing below it.

**The rule.** A start waits for nothing that others may have lost. What it must enforce, it keeps itself.

**Fix.** The shadow has the verified head itself, in a second file of heads. A start on an older disk keeps only what is true on any branch of the log: the denials,
and the end of each machine of the disk's head that the lost head shows gone (`store/lost.go`). That list stays in the shadow, so nothing waits for its height.

**Tried, and undone.** The first fix refused all that the lost heads shut out, replaced keys and cut-offs too, until a block was dated after them. It also kept the lock on, and had a machine with a replaced key rotate.
Independent testing of that change, by a model, found four new faults in a restored fleet: a rotated machine and those that a lost removal had kept stayed out, a lost journal owed the lost height, and `disable` did nothing.
One fast clock also ended the refusals early. Dates prove nothing about branches.

**Not chosen.** Taking up the shadow's head would leave the machine on a dead branch once the restored servers had sealed another.

**Open again**, as in 0.7.0: on a rolled-back disk a machine forgets replaced keys and secrets, sealed removals of signers, unsealed ones that only a later authority approves, and the end of machines that came after the backup.

| It must talk | It must not |
|---|---|
| B rotates. All are restored, and B calls A on its old key. | B rotates. Only A is restored, and a stolen copy of B calls it on the old key. |
| N joins and is revoked. All are restored, another joins in that slot, and calls A with that head. | N joins and is revoked. Only A is restored, and N calls it with the head of its admission. |

In the first row A has the same files and messages. In the second only the lost blocks' hashes differ, and a machine that jumps does not have them.
A removal could be told apart, if the shadow had whom it kept. That was not built: a restored fleet could not review a removal that its log lacks, so its legitimate machines would stay out.
The fleet's judge no longer holds a rolled-back machine to what it knew before. The directed tests still do, for departures and denials.

**Cost.** A copy of `heads` in memory, 1 to 1.5 MB for 40,000 machines, with one append for each head.

**Tests.** `TestRestoredMachinesWaitForNoHeadThatIsLost`. In `e2e/outside/machines`: the four `restored-fleet-*`, `restored-machine-owes-a-lost-height` and `fast-block-undoes-lost-revocation`.
Removals were [kept later](bug-KS5-restored-disk-forgets-a-removal.md).
