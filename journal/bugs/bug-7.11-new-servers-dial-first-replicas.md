# Once the first replicas were replaced, an added signer never got the log

**Found by** independent testing of the operator's tools, by a model.

**Showed as** a new signer at height 0 for good, while the quorum had risen. A new replica got the log only after its approval.

**Cause.** A new server knows only the genesis's replicas.

**Fix.** The signer cannot find out by itself: it listens nowhere, and every address that it has been given is dead. So the plan of the change prints the `--coordinator` flags, the manual says to use them,
and the signer's status names the flag.

**Tests.** `TestANewServerIsToldOfTheReplicasOnceTheLogCanRunWithoutAFirstOne`. Script: `restores/new-servers-dial-first-replicas`, which now takes the flags from the plan, as the manual says.
