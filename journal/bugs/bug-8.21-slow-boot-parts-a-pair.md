# 8.21: a slow boot parts a pair of legitimate machines

**Found by** independent testing of restarts on faulty disks, by a model. The fix of [KS3](bug-KS3-KS5-KS8-a-restart-forgets-whom-it-shut-out.md) made it.

**Showed as** two sound machines that booted on slow disks with no server in reach, and never talked. A machine that was upgraded from 0.6.0 on a read-only disk was locked out in the same way.

**Cause.** A start tried a write to the journal, and took a failure, a delay of 2 s, or a journal that it could not make for evidence of a loss. That is evidence only that something could have been lost.
The tests hid it: the fleet's judge excused such a pair, and `TestALostDenialThatTheLogHasSettledLocksNobodyOut` had been given a fourth machine.

**The rule.** A machine holds traffic back only on evidence that it has lost something.

**Fix.** The trial write and the state for a missing journal are gone. A machine is unsure only if its journal says that a denial had no room, or is lost with more than its note has.
A head above all that it had also ends that doubt, as it ends the wait for lost denials. The judge's excuse and the fourth machine are gone. A start's 2 s are now for all its writes together.

**Cost.** KS3 with a reboot is open again, and cannot be fixed. These runs give the machine the same disk, an empty memory and the same messages:

| It must talk | It must not |
|---|---|
| A is off. It boots, its disk comes up read-only, and it reaches only B. | A's disk goes read-only, and A enforces B's revocation. It boots, and reaches only B. |
| A loses its journal and note. B shows it a new head, which settles the lost denial of C. | The same, but A had a denial of B too, which is not yet sealed. |

A mark of a clean stop would not tell the first two apart, since a power cut is the usual reason for a disk to come up read-only.

**Tests.** `TestAPairThatHasLostNothingNeedsNoThird`, `TestALostDenialThatTheLogHasSettledLocksNobodyOut` and `TestAStartsPatienceIsForAllItsWrites`.
In `e2e/outside/machines`: `slow-boot-parts-a-pair` and `upgrade-on-read-only-disk-parts-a-pair`. `read-only-restart-forgets-revocation reboot` is an expected failure.
So is `upgrade-on-read-only-disk-forgets-revocation`: 0.7.0 leaves no shadow, so that start looks like a boot.
