# The wide storms sometimes lacked a crash in mid-fill

**How it showed.** `TestMachinesThatFallFarBehindInALargeRoster` failed once with `no seed had a "crash in mid-fill"`, after a change that had nothing to do with fills.

**Cause.** Any change to the messages reshuffles the seeds. 120 seeds had 8 such crashes and 11 such cuts, so about one reshuffle in 40 leaves the test's 60 without one of them.
The next rarest event that it requires had 25.

**Fix.** The 60 seeds run unchanged. Eight more runs begin with a leap whose fill is interrupted, four in each way, and fail unless that happens. A whole storm follows, under the same judge. 200 seeds of those runs passed.
