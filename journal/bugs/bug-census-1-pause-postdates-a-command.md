# census-1: a pause postdated a waiting revocation

**Found by.** The report census. The reports paused and together found three faults in the first fixes.

**Showed as.** A signer took a `revoke` in an outage, and its virtual machine was then paused. On its return it revoked the machine, which had been released meanwhile.

**Cause.** Within one run, a command was dated by its age. Such a pause stops both of the host's clocks, so the age was too short.

**Fix.** A revocation's date is never later than the network's time at the command, plus any sleep since the signer last heard that time.

**Wrong guesses.**

- Leaving the sleep out. A laptop that had just woken then dropped a good revocation (paused-1).
- Raising the alarm only after a refill. A revocation just after a pause was then dropped in silence (together-4).
- Bounding withdrawals of tokens too. A withdrawal just after a pause then missed the tokens of that pause (paused-2).

**What remains.** A pause just before a command looks the same as one just after it, if the signer hears nobody between.
So a revocation after a pause lapses, with an alarm, if its signer was released during the pause. A withdrawal errs the other way, since a leaked token must end: before a pause it also ends the tokens of that pause (census-2 and paused-4).
A withdrawal just after a sleep misses the tokens of that sleep if the signer then restarts (paused-3), and such a revocation can lapse (together-6). No fix was tried for those. A signer that has heard no quorum since its start has only the age.

**Cost.** The lapse above.

**Tests.** `TestAPauseDoesNotPostdateABoundedMoment`, `revocations/paused-signer-renews-a-released-revocation`, and the scripts of `paused`.
