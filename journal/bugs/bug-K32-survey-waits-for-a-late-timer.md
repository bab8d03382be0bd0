# A machine that had just started held its traffic for as long as one timer was late

**Found by** tracing `full-uplink` on a starved host (K32).

**How it showed.** A machine "asked what it had missed" for 8.5 s, where 2 s is the limit, and its callers missed P6.

**Cause.** Only a timer ended the survey, and timers wait behind the blocks that such a machine replays.

**Fix.** The survey ends by the clock. No cost.

**Test.** `TestASurveyHoldsTrafficForTwoSecondsHoweverLateItsTimerIs`.
