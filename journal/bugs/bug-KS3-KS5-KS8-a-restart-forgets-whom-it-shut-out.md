# KS3, KS5, KS8: a restart on a failed disk forgets whom the machine had shut out

Parts of this fix locked machines out, and were replaced: see [8.21](bug-8.21-slow-boot-parts-a-pair.md), [8.22](bug-8.22-restored-fleet-waits-for-a-lost-height.md) and [4.21](bug-4.21-restart-forgets-a-newer-authority.md).

**Found by** reading the project's own records, and shown on real processes, by a model.

**Showed as** a machine that answered a revoked peer after a restart where only that peer could reach it: on a read-only disk (KS3),
on a rolled-back one (KS5), and without its journal and note (KS8).

**Cause.** The disk was a start's only witness, and whatever it lacked was taken not to have happened. A machine that knew of a loss took
any source's word that there was nothing to get back, and that source could be the blocked machine.

**The rule.** A start enforces all that it can learn of its last run. If it has evidence of a loss and cannot tell what is lost, no peer's word counts for that peer.

**Fix.**
- `store/shadow.go` keeps the journal's entries for the *view*, with the height that the disk has had, in a file in memory. While the host runs, a start knows exactly what any disk has lost, and holds up nobody else.
- `store/unsure.go` gathers the evidence: a journal that takes no write at the start, cannot be made, had no room for a denial, or is lost while its note is missing, behind or partial. That is stored, so a second start does not end it.
- `hearsay.go` then lets a peer in only once the machine is level with a replica or another member. The second of those ends the doubt.
- The note now has the height of the exclusions too, so a lost journal no longer loses them silently.

**Cost.** One more write and sync at each start, and a small write to memory for each head. After a reboot on a bad disk, a machine that can reach only one other does not talk to it.
0.7.0 reads a journal that has one of the new entries as damaged, and fetches its denials again.

**Tried and dropped.** Holding all traffic until a replica answers locks a cut-off depot's machine out. Taking a new head or a beacon for proof fails: a thief has the heads from before its revocation.
A mark of a clean stop would make every power cut evidence, and a depot that restarts together must talk.

## What is left

Each pair of runs gives the machine the same disk, an empty memory and the same messages. In the first run P6 wants traffic within 2 s, and in the second there must be none.

| First run | Second run |
|---|---|
| A is switched off. It starts, and reaches only B. | A runs on, and enforces B's revocation. Its host restarts, with the disk rolled back to that moment. It reaches only B. |
| The same. | A's disk takes no write from that moment, and A enforces B's revocation. Its host restarts, and the disk works again. |
| A's host restarts on a read-only disk in a depot that is cut off. It reaches B and C, which have its head. | The same, but A had enforced the revocation of B. C is revoked too, or has been off ever since. |
| A's last denial never came. | It came within 0.5 s of a power cut that also ruined the journal. |

In each, the first contact with anyone who knows better ends it.

**Tests.** `TestWhomAMachineHasShutOutStaysOutWhateverItsDiskDoes` crosses six ways of shutting out with nine faults, with and without a reboot, and leaves out only the first two rows above.
Also `TestARestartOnAReadOnlyDiskNeedsAThirdOnlyIfTheHostRemembersNothing` and `TestAMachineThatIsDeniedVouchesForNobody`.
The fleet's judge now holds a machine with a faulty or rolled-back disk to all that it has known, for as long as its host runs.
In `e2e/outside/machines`: `read-only-restart-forgets-revocation`, `lost-journal-forgets-denial` and `rolled-back-disk-forgets-revocation`, each also with `reboot`. The last of those six is the first row, and an expected failure.
