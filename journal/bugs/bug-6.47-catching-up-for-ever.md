# 6.47: a machine whose credential is lost says only that it is catching up

**Found by** independent testing of restores, by a model.

**Showed as** "it is catching up" for ever, at the newest head, on a machine that was restored to before a rotation which the servers had lost too. The manual's advice for that standing is to do nothing.

**Cause.** Status did not tell a missing head from a missing credential.

**Fix.** While it asks for its own credential, status says so, and what to do if the servers have lost it. It cannot know that: a replica that lies gives the same answer.
The machine must still join again, which is [KL18](bug-KL18-KL21-KL31-shown-and-open.md).

**Tests.** `TestAMachineThatCannotGetItsOwnCredentialSaysSo`. `recovery/restored-machine-is-lost-in-a-recovery` prints the message.
