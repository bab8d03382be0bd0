# census-1: a pause postdated a waiting revocation

**Found by.** The report census. The report paused found two faults in the first fix.

**Showed as.** A signer took a `revoke` in an outage, and its virtual machine was then paused. On its return it revoked the machine, which had been released meanwhile.

**Cause.** Within one run, a command was dated by its age. Such a pause stops both of the host's clocks, so the age was too short.

**Fix.** A revocation's date is never later than the network's time at the command, plus any sleep since the signer last heard that time.

**Wrong guesses.**

- Leaving the sleep out. A laptop that had just woken then dropped a good revocation (paused-1).
- Bounding withdrawals of tokens too. A withdrawal just after a pause then missed the tokens of that pause (paused-2).

**What remains.** A pause just before a command looks the same as one just after it, if the signer hears nobody between.
So a revocation after a pause lapses if its signer was released during the pause. That raises an alarm only if the signer was refilled too. A withdrawal errs the other way, since a leaked token must end: before a pause it also ends the tokens of that pause (census-2 and paused-4).
A withdrawal just after a sleep misses the tokens of that sleep if the signer then restarts (paused-3). No fix was tried for that. A signer that has heard no quorum since its start has only the age.

**Cost.** The lapse above.

**Tests.** `TestAPauseDoesNotPostdateABoundedMoment`, `census/paused-signer-renews-a-released-revocation`, and the scripts of `paused`.
