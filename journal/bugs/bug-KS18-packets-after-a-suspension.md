# KS18 Packets passed for half a second after a suspension

**Found in** the project's own records.

**Cause.** The agent notices a suspension at its next look at the clocks, up to 0.5 s later. Its peers, which may have been revoked meanwhile, were live until then.

**Fix.** The tunnel already reads both clocks for each batch. It passes nothing for a peer once the wall clock has gained 5 s on the uptime since that peer was added. It holds what programs send,
and the new contact releases that. Several small steps of the clock that add up to 5 s cost one new contact.

**No fix is possible** for the other half: up to 256 KiB that the kernel has queued for the uplink still leave. They were sent before the machine knew, and a socket cannot take them back.

**Test.** `TestNoPacketPassesOnAContactFromBeforeASuspension`.
