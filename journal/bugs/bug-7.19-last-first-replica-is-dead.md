# A new replica found nobody when the last of the first was dead

**Found by** independent testing of the fixes to restores, by a model.

**Showed as** a plan without `--coordinator` flags, and a new replica that stayed at height 0.

**Cause.** The flags were left out while the authority listed any replica of the genesis, running or not.

**Fix.** They are left out only if every majority of the replicas has one of the genesis. A log that can seal the change then has one running.

**Left.** Replicas could dial a proposed one, which would need no flags.

**Tests.** `TestANewServerIsToldOfTheReplicasOnceTheLogCanRunWithoutAFirstOne`. Script: `restores/last-first-replica-is-dead`.
