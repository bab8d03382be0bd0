# On a narrow path that drops ICMP, a command with `--permit` never reached the signer

**Found by** the report `libs`, on real processes.

**How it showed.** It exited with 5, while the same host's agent worked.

**Cause.** The API's listener did not limit its segments as links do.

**Fix.** It and the listener for metrics now do, which binds both directions.

**Test.** `tokens/permit-hangs-on-a-narrow-path`.
