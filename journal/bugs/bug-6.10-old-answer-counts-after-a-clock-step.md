# 6.10: `fleet` called a dead machine current after a clock stepped back

**Found by** independent testing of the daily tools, by a model.

**Showed as** "2 current, 0 silent" 20 s after one of the two had died.

**Cause.** A poll was named by its time, which loses its monotonic part on the control socket.

**Fix.** The census gives each poll a stamp above the last. It is still a time, so older commands work. It costs nothing.

**Tests.** `TestAnOldAnswerNeverCountsWhateverTheClockDoes`; `monitoring/fleet-after-a-clock-correction`.
