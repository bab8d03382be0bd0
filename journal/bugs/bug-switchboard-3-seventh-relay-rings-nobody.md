# switchboard-3 and -4: beyond six relays, some could not ring four depots in ten

**Found by** the report `switchboard`, on real processes. No release had the bug.

**How it showed.** With ten relays, a site that reached only one never connected to some depots, if the other relays could not dial that one, or if it ran 0.10.0.

**Cause.** Roots had begun to link to six relays only, and took it for granted that any other would pass their rings on.

**Fix.** A relay that passes rings on says so, and names the others whose rings reach it. After 5 s a root links to each relay that none of its first three has named.

**Tests.** `TestARootLinksToARelayThatCannotPassItsRingsOn`, and `seventh-relay-needs-the-others` and `seventh-relay-of-0.10.0-rings-no-new-depot` in `e2e/outside/relays`.
