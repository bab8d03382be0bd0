# SIGHUP ended each role

**Found by** reading, as the second lead of the report contracts.

**Showed as** a dead process. systemd counts that signal as a clean end, so it would not have restarted the role.

**Cause.** Only SIGINT, SIGTERM and SIGPIPE were handled.

**Fix.** A running role ignores SIGHUP. Other commands still end at it.

**Cost.** A role that was started by hand outlives its terminal.

**Test.** `TestNoRoleEndsAtAHangUp`.
