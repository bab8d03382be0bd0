# 8.22: a restored fleet waits for a height that was lost

**Found by** independent testing of restarts on faulty disks, by a model. The fix of [KS5](bug-KS3-KS5-KS8-a-restart-forgets-whom-it-shut-out.md) made it.

**Showed as** no traffic at all after every server and machine was restored, on hosts that kept running. A reboot did not help.

**Cause.** The shadow had only the height that the disk had reached. A start on an older disk wrote that to `keys`, and passed nothing below it.

**The rule.** A start waits for nothing that others may have lost. What it must enforce, it keeps itself.

**Fix.** The shadow has the verified head itself, in a second file of heads. A start on an older disk compares the two rosters, refuses exactly whom the lost heads shut out, and talks to all others (`store/lost.go`).
The servers' log may go on from the older head and give the same slots to others, so those refusals end at a block that is dated after every head that the machine had, and after its own clock at the time.
A machine whose own key was replaced in the lost heads rotates, which makes such a block.

**Not chosen.** Taking up the shadow's head would leave the machine on a dead branch once the restored servers had sealed another.
Asking a third machine, as for lost denials, would let a revoked peer in on the word of any that is behind.
Hashes of the lost blocks would prove a new branch without any date, but a machine that jumps does not have them all.

**Cost.** A copy of `heads` in memory, 1 to 1.5 MB for 40,000 machines, with one append for each head. With no server in reach, a restored machine whose key was replaced in the lost heads stays out: it looks the same as a stolen copy.
A hijacked coordinator can date a block ahead. If a machine jumps over that block and its disk is then rolled back, a peer that shows it that block ends the refusals early.
An unsealed removal that only the lost authority approves is not enforced until the machine has that authority again.

**Tests.** `TestRestoredMachinesWaitForNoHeadThatIsLost`, `TestLostHeadsShutOutNobodyOnceTheLogHasGoneOnWithoutThem`, and `e2e/outside/machines/restored-fleet-waits-for-a-lost-height`.
