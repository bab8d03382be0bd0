# 3.12: a restart of the agent breaks a container's idle connection

**Found by** independent testing of the fixes to connections, by a model.

**Showed as** a peer's data that no longer reached the container.

**Cause.** Linux deletes masqueraded flows along with the interface.

**Not fixed.** Nothing was tried.

**Test.** `e2e/outside/machines/restart-breaks-container-connection` is an expected failure.
