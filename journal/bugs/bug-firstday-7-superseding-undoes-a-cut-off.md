# Superseding a branch undid its removal of a stolen signer

- **Found by:** firstday-7, firstday-1, ledger-1, and the script `forks/retirement-passes-for-a-lost-theft`.
- **Showed as:** after a restore of all servers, the signers superseded a branch that had cut a stolen signer off, though the log had only retired that signer. Machines let the thief's machines back in.
- **Cause:** `unrepeatedFor` took any hand-over for the repeat, unless the lost cut-off lay below the height that the branches were proved to share. Heads with no run in common prove little, and what the stolen key admitted after the restore was never considered. A lost correction of an older hand-over (firstday-1, ledger-1) was not compared at all; 76820281 fixed that part.
- **Fix:** the log must have removed the signer as stolen, with a cut-off no later than the lost one or the last height that the branches may share.
- **Wrong guesses:** none.
- **Cost:** approvers who gave a cut-off above the fork must correct it before the branch heals. `--keep` saves honest machines.
- **Test:** `TestOnlyARemovalAsStolenRepeatsALostOne` in `internal/core/supersede`.

The report ledger-10 is the same fault without an upgrade. Its script is `forks/retirement-passes-for-a-lost-theft`.
