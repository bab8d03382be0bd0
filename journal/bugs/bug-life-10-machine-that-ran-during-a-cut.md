# A machine that ran while its site was cut off was suspended early

**Found by** the report `life`, on real processes.

**How it showed.** With a limit of 60 s it was suspended 26 s after its last traffic.

**Cause.** Only its neighbours knew that it had run, and only in memory. The site was switched off before the line came back.

**Fix.** While a policy holds, a machine stores when it last heard each near neighbour, and keeps that until signers have asked. That is a write for a new neighbour, and one in each half of a roll call's period, or three hours at most limits. Starting the count again after each round without a witness would have passed the script, but no machine of a shop that closes at night would ever end.

**Test.** `TestA6AMachineThatRanWhileItsSiteWasCutOffHasItsWholeTimeAgain`, and `ends/cut-uplink-ends-a-machine-that-ran`.
