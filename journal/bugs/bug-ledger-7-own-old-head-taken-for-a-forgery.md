# Servers took an old head of their own log for a forged branch

- **Found by:** ledger-7.
- **Showed as:** a machine that had missed 32 runs of one epoch and a retirement never caught up, and the alarm called honest signers stolen.
- **Cause:** `rivals.fetch` asked for the seal of current signers before anything compared the head with the log.
- **Fix:** a head whose hash is in the server's log is fetched and superseded, whoever sealed it.
- **Wrong guesses:** none.
- **Cost:** one read of a block for each such head that is shown.
- **Test:** `TestAMachineThatIsOlderThanTheListedRunsCatchesUpThoughItsSealersHaveRetired` in `internal/sim/branches`.
