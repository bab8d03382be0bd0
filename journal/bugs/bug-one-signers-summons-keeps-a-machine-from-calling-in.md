# One signer's summonses kept a machine from calling in, and the others ended it

**Found by:** life-3's script, which failed once in CI after its fix, and in 9 of 76 repeats on a starved host.

**Showed as:** A running ephemeral `--direct` machine was suspended, and then revoked.

**Cause:** A build that logged each review showed a summons every 2 s, always at one phase: one signer had a link to the machine. Any summons counted as being heard, so the machine never called in, and the other three signers were a quorum. 0.10.0 has the same rule.

**Fix:** A machine counts as summoned only since it has answered a signer of every quorum.

**Wrong guesses:** That the host's stalls held its calls up, and that it had a page and no roster to draw its mates from. 12 repeats on the same busy host, and 28 on a calmer one, all passed.

**Test:** `TestAMachineIsSummonedOnlyOnceNoQuorumHasMissedIt`, and `ends/fresh-direct-machine-is-revoked-while-it-runs`. All of its repeats on a starved host now pass.
