# 6.67: an interrupted second join raises the disk alarm

**Found by** independent testing of kills at each write, by a model. 0.7.0 has it too.

**Showed as** "the file of heads is missing" and "the journal is missing" on a sound disk, after a kill in a `join` that followed a `leave`.

**Cause.** A new join removes the old files before it replaces `keys`, and the start held the departed machine to having them.

**Fix.** A machine that has departed reports no damage at its start. It passes no traffic, and its next join removes those files anyway.

**Tests.** `TestAMachineThatHasLeftReportsNoLossOfTheFilesThatAJoinRemoves`. Script: `joins/interrupted-rejoin-raises-damage-alarm`.
