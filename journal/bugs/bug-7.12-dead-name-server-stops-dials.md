# 7.12: one dead name server stopped rotations, and after a restart all sealing

**Found by** independent testing of the core under load, by a model.

**Cause.** A dial had 5 s for the look-up and the connection, and a resolver waits just that long for its first server. The look-up ended with the dial, and the next began at the first server again.

**Fix.** `sockets.Resolve` runs one look-up for each name, which outlives the dial, and remembers the answer. A dial waits 300 ms for a fresh one, and then uses the last.
The link's key proves who answered, so an old address costs only a failed dial. Since the standard dialer no longer sees the name, `dialAny` staggers its addresses.

**Cost.** A name that is deleted keeps its last addresses until the program restarts. Nothing is stored, so a program that starts with every name server down waits for one.

**Tests.** `TestANameResolvesHoweverSlowTheResolverAndOutlastsIt`, `TestADeadAddressOfANameHidesNoOther`; `e2e/outside/servers/first-name-server-down`.

The script passed before the fix was whole, with a `rotate` of 18 s: the agent's dialer had a look-up of its own.
