# 6.21 The permit port listened on loopback

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** `--permit-listen bob:7413` on a host whose `/etc/hosts` has `127.0.1.1 bob` refused every fetch.

**Cause.** The name was bound as this host resolves it, and dialled as the pipeline does.

**Fix.** A name other than `localhost` that resolves to loopback is bound on every interface, as a replica's is. An address is bound as given.

**Tests.** `TestThePermitPortIsNotOnLoopbackUnlessThatWasAskedFor`. From outside: `permit-port-on-loopback`.
