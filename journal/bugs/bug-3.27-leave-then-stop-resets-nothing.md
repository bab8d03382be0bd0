# 3.27, 3.28: A departed agent that was restarted left connections open

**Found by** independent testing of containers and connections, by a model.

**How it showed.** `leave` succeeded, the agent was killed or stopped, and up to all of 5,000 connections stayed open for good (3.27). After any restart of a departed agent, a container's connection that sent got no reset (3.28).

**Cause.** The resets ran in the background, and nothing waited for them. The next start did cut again, but a departed agent has no key and so gave the device no address.
The cut looked for sockets under that address alone, and without it no route leads a container's packets to the device.

**Fix.** `leave` and `Tunnel.Close` wait for the resets. A cut finds the sockets under any mesh address, which also covers a revoked agent that is killed in the middle.
A departed agent gives the device its last address if the machine has had a peer since the host started.

**Cost.** `leave` and a stop take as long as the resets do. Until the host restarts, a departed machine's programs time out on mesh addresses, as they did before the agent's restart, and do not get "No route to host".

**Tests.** `TestCloseAndAwaitPartsWaitForTheResets` and `TestACutNeedsNoAddressAndSparesWhatIsExcluded`, and as root `TestADepartedAgentResetsAContainersConnectionAfterARestart`.
From outside, `connections/leave-then-stop-resets-nothing`, also with `stop`, and `departed-agent-leaves-container-hanging`, which failed before.
