# A machine that only a lost branch admitted was never told

- **Found by:** firstday-5.
- **Showed as:** after a restore from backups of 0.8.0 or of the first day, the machine stayed ready at its old head, talked to revoked machines, and could neither leave nor join.
- **Cause:** `Agent.superseded` compared its admission with the height that the branches are proved to share, and gave up if they listed no run in common.
- **Fix:** it compares with the greatest height that they may share, which is always known.
- **Wrong guesses:** none.
- **Cost:** none. A machine that was admitted after the backup, but before either branch began a run, still cannot tell from checkpoints alone.
- **Test:** `TestALostAdmissionIsNoticedThoughTheBranchesShareNoRun` in `internal/sim/branches`.
