# A reinstated relay was listed as well, and relayed nothing

**Found by** testing the clients, and the core (ballot-2), on real processes.

**How it showed.** `relay list` said `trusted` and `doctor` said ok, while its port was closed.

**Cause.** The settings name an admission, and a reinstatement is a new one. The commands went by the identity.

**Fix.** The commands go by the admission. `relay list` says `lapsed`, `doctor` warns, and `reinstate` says that `relay add` must follow. To go on relaying by itself would take new rules of the log.

**Test.** `relays/reinstated-relay-is-listed-and-carries-nothing`, and `suspensions/reinstated-relay-is-listed-and-relays-nothing`.
