# 6.65 `doctor` told a restored cold signer to start

**Found by** independent testing, by a model, as a lead that was then shown on real processes.

**How it showed.** On a cold signer that had been restored from its backup, `doctor` failed, and said twice to start it. That would put on the network a key that is meant to stay off it.

**Cause.** `doctor` allowed for a cold signer only if the directory had never held a height, and a restore records height 1. It also wanted a genesis, which a cold signer need not have.

**Fix.** It goes by the card, and by the same rule as `backup` for whether a log was ever held. A signer that was made `--cold` and has never run needs no process and no genesis. It gets a warning, since it may have been given a vote, and `doctor` exits with 0.

**Tests.** `TestOnlyASignerThatIsNotColdOrHasHeldALogIsToldToStart`. From outside: `restores/restored-cold-signer-is-told-to-start`.
