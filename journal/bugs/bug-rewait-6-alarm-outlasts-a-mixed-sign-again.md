# rewait-6: an alarm outlasted a mixed `sign --again`

**Found by.** Testing of the latest fixes, on real processes.

**Showed as.** The command named a kept machine and one that was cut off. It exited with 0, and the alarm about the kept machine stayed.

**Cause.** The command sent the signer only the machines that were cut off.

**Fix.** It sends all that were named.

**Wrong guesses.** None.

**Cost.** None.

**Tests.** `signers/alarm-outlasts-a-mixed-sign-again`.
