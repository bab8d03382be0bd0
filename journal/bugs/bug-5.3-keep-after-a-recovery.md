# 5.3 After a recovery, `--keep NAME` kept the thief's machine

**Found by** independent testing of restores, by a model.

**How it showed.** The genuine machine joined and was revoked by the thief in lost blocks, and his own took its name. The removal kept his.

**Cause.** The check looked for rivals among former machines, and the genuine one had no record.

**Fix.** Each checkpoint counts admissions and machines, so a server can tell how many went in a gap without a record. A name or address is in doubt if any did in a gap above the cut-off, or if a nameless machine
may share it. Cost: in those cases every kept machine needs its identity.

**Tests.** `TestANameIsNotKeptIfARivalMayBeInLostBlocks`. From outside: `recovery/keep-after-recovery-keeps-thiefs-machine`.

**KS13 has no fix.** In one run the operator's `till7` joins on the stolen signer after the cut-off. In another it never joins, and the thief admits his own `till7`. The logs are the same but for a random identity,
so only the identity tells them apart. Refusing all names would end `--keep NAME`, which the runbook relies on; the manual says when to give identities.
