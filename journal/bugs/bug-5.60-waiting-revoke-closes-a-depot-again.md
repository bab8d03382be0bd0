# 5.60 A `revoke` that had waited closed a depot again

**Found by** independent testing of the fix of 5.58, by a model. That fix brought it back; 0.7.0 has it too.

**Showed as** a replacement's token that was refused. `revoke` had waited on a signer that was cut off. On another, the depot's machines were revoked, which closed it, and the token was issued.

**Cause.** The command closed every agreed depot that its signer had not named as closed. The signer names none in which another machine went later.

**Fix.** The command first asks which depots have been closed since the last of its machines in them went, by a confirmed head. It leaves those, and says that newer tokens work. If it gets no answer, it closes them.

Numbering the closure with the plan would not do: a signer that is behind gives a number that was taken before the command began, and the command would succeed with older tokens alive.

**Cost.** One more confirmed head, only if the signer has not closed an agreed depot.

**Left.** 5.63.

**Tests.** `TestOnlyAClosureAfterTheLastMachineSettlesADepot`, `TestARevocationWithdrawsTheTokensThatItsPlanNamed`; `record/waiting-revoke-closes-a-depot-again`.
