# 5.4 `--keep` of an `unknown` machine crashed the signer

**Found by** independent testing of restores, by a model.

**How it showed.** `revoke-keys --keep laptop --dry-run` ended the process with an index out of range.

**Cause.** A stand-in's voucher is 65535, and two places indexed the signers by it.

**Fix.** Nobody can vouch for a stand-in, so the signer refuses and says to switch the machine on. Every other index by a voucher was read, and is behind a check. No cost.

**Tests.** `TestNobodyVouchesForAMachineThatHasAStandIn`. From outside: `recovery/keep-unknown-machine-kills-signer`.
