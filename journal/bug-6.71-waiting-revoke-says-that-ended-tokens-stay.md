# 6.71: `revoke` said that tokens were not withdrawn when they were

**Found by** independent testing of the fix of [5.61](bug-5.61-waiting-revoke-overrules-a-later-keep-tokens.md), which brought it, by a model. 0.7.0 does not have that code.

**Showed as** that line from one of three commands that waited together, of which another closed the depot.

**Cause.** The command reported what a later `--keep-tokens` had taken from it before it asked what the log had closed.

**Fix.** It asks the log first.

**Test.** `record/waiting-revoke-says-that-ended-tokens-stay`.
