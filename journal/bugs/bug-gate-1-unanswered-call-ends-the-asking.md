# A call used up a starting machine's time for asking

**Found by.** The report gate-1.

**Showed as.** A machine whose network came up late answered a revoked peer for 0.5 s, if a good machine had called it meanwhile.

**Cause.** Any question whether the survey was over also started the survey's 2 s. A Call asks that question, and needs no round trip. An Answer, a Confirm or a greeting that had lain in a socket during a freeze did the same.

**Fix.** Only a round trip that began after the start or the wake starts the time (`Relay.Answered`).

**Test.** `TestDatagramsThatOnlyComeInDoNotUseUpTheTimeForAsking`, whose three cases all failed without the fix.
