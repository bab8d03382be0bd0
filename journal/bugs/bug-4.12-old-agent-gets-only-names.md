# 4.12: an agent of 0.7.0 gets no denial from a contact once five are open

**Found by** independent testing of the fixes to contacts, by a model.

**Showed as** an old agent that went on answering a revoked machine after a contact with an upgraded one.

**Cause.** It is offered the denials by name, in a frame that it skips. Among agents of 0.7.0 a contact brings none either.

**Fix.** A contact now always answers a list of names. One that stays silent for 2 s is sent the denials themselves, if they are 64 at most and its handshake stood in no queue.
Cost: 3 bytes on a contact that lacks none, and up to 64 denials on one with an old agent.

**What is left.** An old agent still gets none if more are open, if its line is full, or if it has dialled and hangs up sooner. Sending hundreds on each contact is what filled a late depot's line in [9.1](bug-9.1-late-depot-never-catches-up.md).

**Tests.** `TestAContactThatSkipsTheListIsSentTheDenials`. From outside: `old-agent-gets-only-names-of-denials`.
