# 6.44: on a disk that takes no writes, a machine judges a secret by its stored head

**Found by** a review of restarts on faulty disks, and shown on real processes, by a model.

**Showed as** `disablement check` exiting with 0 for a replaced secret. Worse, it and `disable` refused the current one with 3 (R25).
The old secret never switched the lock off (P5): the agent itself refused it.

**Cause.** The commands read the authority in `status`, which is that of the stored head. So did `signer list`, `replica list` and `policy`.

**Fix.** While the agent enforces a newer authority, `status` has that too, and `Status.Enforced` chooses for all of them. The head that it reports is still the stored one.

**Cost.** One more field in `status --json`, `agent.unstored`.

**Tests.** `TestAMachineJudgesASecretByWhatItEnforcesAndNotByItsDisk`. Script: `machines/read-only-disk-accepts-replaced-secret`.
