# 4.12: an agent of 0.7.0 gets no denial from a contact once five are open

**Found by** independent testing of the fixes to contacts, by a model.

**Showed as** an old agent that went on answering a revoked machine after a contact with an upgraded one.

**Cause.** It is offered the denials by name, in a frame that it skips. Among agents of 0.7.0 a contact brings none either.

**Not fixed.** It ends with the upgrade.

**Test.** `e2e/outside/machines/old-agent-gets-only-names-of-denials` is an expected failure.
