# KL15 A signer found no machine when nearly all were off (and KT6)

**Found by** the simulation, in 14 of 200 wide seeds. Those seeds then had no signer up in an outage, which hid it.

**Cause.** The search for machines thinned out to 12 dials in 30 s, and a denial did not restart it.

**Fix.** With a link to no machine, a denial or a head restarts it. While a denial is open or the replicas are silent it does not thin out, and after 5 s it dials 64 at a time, for a minute.
Cost: up to 160 dials a second from each signer in that minute. The wide seeds have signers up again.

**Tests.** `TestASignersDenialFindsTheFewMachinesThatRun`, `TestMachinesThatFallFarBehindInALargeRoster`.

**No fix is possible** where the replicas are dead and no machine can be dialled: signers listen on no port, so no packet can pass between the two.
