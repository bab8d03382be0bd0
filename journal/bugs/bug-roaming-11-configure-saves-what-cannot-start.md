# roaming-11: `agent configure` saved settings with which no agent could start

**Found by** the report roaming-11, on real processes.

**Cause.** Nothing checked for a port that is exposed twice, a device name that Linux refuses, or WireGuard on the port of `--listen`.

**Fix.** Each is refused before it is saved. It costs nothing.

**Tests.** `TestSettingsWithWhichNoAgentCanStartAreRefused`; `commands/configure-saves-what-cannot-start`.
