# 3.25: The agent's service could not use what an agent of root's had left in /run/wireguard

**Found by** reading, in independent testing of the operator's tools, by a model, and then shown under systemd.

**Showed as** files of root's with mode 0600, after `join` had started the agent and the service had taken over. Until a reboot the service could not
record whom the kernel's connections are with, or keep there what a failing disk had missed.

**Cause.** The unit took over only the agent's directory.

**Fix.** It takes over those files too. Their name follows from that directory, so another agent's are left alone.

**Tests.** `TestThePackagedServiceTakesOverItsAgentsRunFiles`; `servers/service-cannot-use-roots-run-files`.
