# switchboard-5: a relay that moved had no doors for about 40 s

**Found by** the report `switchboard`, on real processes. No release had the bug.

**How it showed.** Calls through a relay that had changed its address 20 s before took 15 to 19 s, against 0.3 s in 0.10.0.

**Cause.** A silent link was [held for 30 s](bug-slow-relay-is-taken-for-dead.md) while another relay spoke, whether its relay was slow or gone.

**Fix.** A late link's address is knocked at once. If nothing listens there, the link gets a successor.

**Tests.** `TestALinkToARelayThatHasLostPowerIsReplacedAtOnce` and `e2e/outside/relays/moved-relay-waits-for-its-doors`.
