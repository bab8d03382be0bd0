# 4.20: a machine whose disk was mended forgets a revocation

**Found by** independent testing of restarts on faulty disks, by a model.

**Showed as** a machine that enforced a revocation on a bad disk, and answered that peer after the disk was mended and the agent or host restarted.

**Causes.** The first showed on real processes, and tests found the others.

| Cause | Fix |
|---|---|
| A stop reported a failed write's old error, so a disk that was mended within the last second got nothing. | A stop tries each failed write once more. |
| The journal's file stayed open for good, so it never saw a disk that was mounted again. | It is closed when a write fails. |
| After a failed sync, a start read a head from the cache, and the shadow dropped whom that head shuts out. A repair then dropped the cache. | The shadow [has the head itself](bug-8.22-restored-fleet-waits-for-a-lost-height.md). |
| The shadow was written in the same lane as the heads, so on a hung disk it stopped at the first head. | It has a lane of its own, `Env.Apart`. |

The last one passed the first tests because each had either a head or a denial, and not one after the other.

**Left, with no fix possible.** If the agent stops before the disk is mended and the host then restarts, the disk is just as if the machine had been off since the fault.
That machine must talk to its only peer within 2 s.

**Tests.** `TestWhomAMachineHasShutOutStaysOutWhateverItsDiskDoes` has two more faults and three more ways of shutting out. Also `TestAJournalTakesUpADiskThatIsMountedAgain`.
In `e2e/outside/machines`: `mended-disk-forgets-revocation`, which with `late` is an expected failure, and `restart-on-hung-disk-passes-nothing`.
