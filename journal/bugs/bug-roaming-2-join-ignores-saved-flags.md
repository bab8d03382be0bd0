# roaming-2: `join` ignored flags that were already saved, and opened every port

**Found by** the report roaming-2, on real processes.

**Cause.** The command sends only settings that differ from the saved ones, and the agent went by those that it had read at its start.

**Fix.** An enrolment takes the saved settings if they have changed since. It costs nothing.

**Tests.** `TestAJoinGoesBySettingsThatWereSavedSinceTheAgentStarted`; `joins/join-ignores-saved-flags`.
