# repeal-1: corrected clocks renewed a released revocation

**Found by.** The report repeal-1. The fix for [tally-3](bug-tally-3-restart-drops-a-revocation.md) caused it.

**Showed as.** A signer took a `revoke` while all servers' clocks were fast, and was stopped. The clocks were corrected, and the signer was released and refilled. On its return it revoked the machine for good.

**Cause.** The signer trusted the network's time that it had stored with the command. The release had earlier stamps, and so seemed to have come first.

**Fix.** A command from an earlier run is not dated if its date is still to come, by the host's clock or the network's, or if two signers' stamps run backward from the height that the signer had then. The signer raises `lapsed`.

**Wrong guesses.** Looking only for a date in the future misses a signer that returns after that date.

**What remains.** A step back leaves no trace if it is shorter than the gap between the stamps around it, and the signer returns after the command's date. Only 16,384 rows of stamps are read, of those that the signer has by then. Stored token withdrawals and approvals are dated as before.

**Cost.** After such a step and a restart, a command that did follow the refill lapses too, and must be repeated.

**Test.** `TestCorrectedClocksRenewNoReleasedRevocation`, `revocations/corrected-clocks-renew-a-released-revocation`.
