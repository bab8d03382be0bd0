# census-4: the whole-system judge excused a known bug

**Found by.** The report census, which held records of `whole/load` to the promises.

**Showed as.** Four checks passed, without counting them, the refusals of a signer with a fast clock. Any removal in a record switched off R15's check of approvers.
Other checks excused a signer before its removal was asked for. M15, R15, O17 and O3 called right answers breaches, and `--extra replicas,fork` broke in its set-up.

**Cause.** Excuses were written for a whole record, or for a known issue, and not for the case that has no fix.

**Fix.**

| Checks | Now |
|---|---|
| M3, O3, H1, H3 | A fast clock excuses nothing. That includes the documented refusal to issue, which exists only because of the bug. |
| R15 | Always checks the approvers. A change's own lines must match its entry, and the machines that it revokes must be gone. |
| M3, R1, M15, P6, and the test for a quorum | A removal counts only from when it was asked for. |
| M15 | Accepts `lapsed` only from a released signer, about machines that it revoked before the release. Each node's alarm is judged. |
| O17, O3 | Accept that `backup` refuses a signer whose disk was emptied or set back after its removal was asked for. |
| The fork | Restores all servers before it starts any. |

**Wrong guesses.** None.

**Cost.** A record with the fault `clocks` can fail until the known issue is fixed.

**Tests.** On one record (seed 12004, 80 s, `--faults clocks --extra retire,release`) the old judge gave two false breaches of M15. The new one gives one breach, a fast clock's refusal,
and the changed checks catch their doctored records. Records with `--extra stolen,retire` (seed 8) and `--extra replicas,fork` (seed 7) have no breach.
The first record has no refused backup and no change that revokes; the rule for such a change was tried on a doctored review, and the rule for backups has not been run on a refusal.
