# census-1 and census-2: a pause postdated a waiting command

**Found by.** The report census. 0.9.0 does not have census-2, so an earlier fix caused it.

**Showed as.** A signer took a command in an outage, and its virtual machine was then paused. On its return it revoked a machine that had been released meanwhile, or withdrew tokens that had been issued meanwhile.

**Cause.** Within one run, a command was dated by its age. Such a pause stops both of the host's clocks, so the age was too short.

**Fix.** The date is never later than the network's time that was stored with the command. A withdrawal may use the host's clock instead, if that was later.

**Wrong guesses.** That the stored time would do for withdrawals too. It is slow on a laptop that has just slept, and the withdrawal would miss the tokens of that sleep.

**What remains.** A signer that has heard no quorum since its start has only the age. A pause just before a command looks the same as one just after it, so a withdrawal that exited with 5 can miss the tokens of such a pause until it is repeated.

**Cost.** A revocation that is given just after a pause or sleep, on a signer that is cut off, lapses with an alarm if that signer was released during it.

**Tests.** `TestAPauseDoesNotPostdateAMoment`, `census/paused-signer-renews-a-released-revocation` and `census/paused-signer-withdraws-later-tokens`.
