# 6.71: `revoke` said that tokens were not withdrawn when they were (partly open)

**Found by** independent testing of the fix of [5.61](bug-5.61-waiting-revoke-overrules-a-later-keep-tokens.md), which brought it, by a model. 0.7.0 does not have that code.

**Showed as** that line from one of three commands that waited together, of which another closed the depot.

**Cause.** The command reported what a later `--keep-tokens` had taken from it before it asked what the log had closed.

**Fix.** It asks the log first.

**What is left.** The other command's closure may still be unsealed when it asks. Independent testing of this fix, by a model, saw the line in 8 of 33 runs, against 5 of 9 before. It would have to wait for the signer's other closings of that depot, which was not tried.

**Test.** `record/waiting-revoke-says-that-ended-tokens-stay` is an expected failure, and a race.
