# Machines that paused together vouched for each other

**Found by** a tester of the first fixes, on real processes.

**How it showed.** Two relays and a server paused for 2 s, and then took a revoked caller's datagrams for up to a second.

**Cause.** There were three, and each showed only once the one before was mended.

1. A machine of another depot counted as an answer though it had said that it was unsure.
2. The echo of a spare link counted, though such a link is sent no blocks.
3. A source sent the block and then said that it was sure. That word was taken while the block still waited for its replay, so the machine vouched to the next one at the old head.

**Fix.** No unsure machine counts. A spare link counts only if it is level. Every answer waits for the urgent blocks that came before it. With the first fix alone the script failed 2 of 2 runs, with two about 1 in 3, and with all three 0 of 18.

A machine used to tell every link that it was unsure, and then that it was sure, at each stall. A relay has thousands. It now says so only with an echo or a summary.

**Wrong guess.** That the third cause was a stale digest of denials. Sending a summary with each echo changed nothing, and was taken out.

**Test.** `TestMA4SleepersOfTwoDepotsDoNotVouchForEachOther` shows the first cause. Only `machines/sleepers-of-two-depots-vouch-for-each-other` shows the others.
