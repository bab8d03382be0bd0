# contracts-5: a keeper with two addresses was not heard

**Found by** the report contracts-5.

**Showed as** callers that found a moved machine late or never.

**Cause.** The socket for probes listens on all addresses, and Linux chose each answer's source by route. Callers take an answer only from the address that they asked.

**Fix.** For 5 s after a datagram, every node sends to that caller from the address that it called. That covers every kind of probe, in both IP versions.

**Cost.** A node remembers up to 8,192 callers.

**Tests.** `TestAProbeIsAnsweredFromTheAddressThatItCalled`; `calls/keeper-with-two-addresses-is-not-heard`.
