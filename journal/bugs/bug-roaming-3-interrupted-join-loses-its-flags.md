# roaming-3: an interrupted join lost its flags, and opened every port

**Found by** the report roaming-3, on real processes.

**Cause.** The agent stored the token before the settings, and joined by itself at its next start.

**Fix.** It saves the settings first, and puts the old ones back if the enrolment is refused. A join that a crash interrupts may now leave its settings and no token.

**Tests.** `TestAJoinThatCannotSaveItsSettingsStoresNoToken`; `joins/interrupted-join-loses-its-flags`.
