# 5.30: a permit that was made on a slow host was born expired

**Found by** a reading of the fix for 5.24, by a model. That fix made it.

**Showed as** "the permit has expired", for a new permit of one day, on a signer whose host was three days slow.

**Cause.** The command dated the permit by its host's clock, and the signer judged it by the network's.

**Fix.** The command gives a lifetime, and the signer dates it by the clock that will judge it.

**Cost.** `permit create` waits until the signer has heard a quorum's clocks, and needs the signer to have been restarted after an upgrade.

**Tests.** `TestAPermitFromASlowHostLastsItsLifetimeByTheNetworksClock`, and `tokens/slow-host-makes-a-dead-permit`. That allows 11 s for a quorum after its leap of the clocks, which took 8.1 to 8.4 s in three runs.
