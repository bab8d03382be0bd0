# 6.63 `doctor` passed files that stop the next start, and `backup` passed settings that cannot run

**Found by** independent testing of restores, by a model.

**How it showed.** On a running signer, `permits.json` was cut short, or `config.json` got `"metrics": "9100"`. `doctor` exited with 0, and the signer then did not start, so it neither voted nor revoked. `backup` took those settings. `doctor` also passed another network's `genesis`.

**Cause.** `doctor` only parsed the settings and the genesis, and opened no permits. Addresses were checked only in the directory that `restore` was mending.

**Fix.** One function, `daemon.CheckConfig`, judges the settings for every start, for `doctor` and for `backup`. `doctor` opens the permits as a start does, and compares the role and the genesis with those of the process. `restore` still takes an older backup with such settings, since it may hold the only copy of the keys, and says what to correct.

**Cost.** `doctor` fails for a bad setting even if a flag of the running process replaces it. `backup` did too, and now only names it (6.69).

**Left.** Whether a port is free, or an address is this host's, shows only at a start. `doctor` opens no store, so on a stopped node it is the start that names another network's genesis.

**Tests.** `TestAFileThatStopsTheNextStartIsAFailure`, `TestSettingsThatCannotStartAreNamedAndStillBackedUp`. From outside: `monitoring/doctor-passes-files-that-stop-the-next-start`.
