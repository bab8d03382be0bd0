# 5.48: a machine that has lost `heads` judges secrets by the genesis

**Found by** independent testing of recent fixes, by a model. 0.7.0 does the same.

**Showed as** `disablement check` and `disable` that took a replaced secret, and called the current one wrong, on a machine that was cut off after losing `heads` and its shadow.

**Cause.** Both went by the head at hand, though the machine knew that it had had a higher one.

**Fix.** Such a machine refuses `disable`, and its status says `behind`, so no command answers from its authority. They exit with 5.

**Cost.** A secret must be given on another node meanwhile. This one passes no traffic anyway.

**Tests.** `TestAMachineBelowItsFormerHeightAnswersForNoSecret`. Script: `machines/lost-heads-accept-replaced-secret`.
