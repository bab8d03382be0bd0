# 6.8: a signer's clock was never checked, and a slow one admitted expired tokens

**Found by** independent testing of the daily tools, by a model.

**Showed as** a skew of 0 and "ok clock" on a signer three days slow, which admitted a machine on an expired token.

**Cause.** The daemon never copied a signer's skew into its status, and tokens went by the issuer's clock alone.

**Fix.** The skew is reported. Tokens are issued and expire by the later of the signer's clock and the latest beacon's time plus the uptime since. A leader that is up to a minute fast can end a token that much early.

That left a signer only its own clock until its first beacon: see [5.19](bug-5.19-slow-signer-on-a-busy-log.md).

**Tests.** `TestASlowSignerKeepsTokensToTheNetworksTime`; `monitoring/signer-clock-never-checked`.
