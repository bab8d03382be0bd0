# vouch-1: no alarm asked for a lost `sign --again`

**Found by.** The known issues, and then on real processes.

**Showed as.** A machine was let back in, and all servers went back to an earlier image. The fork healed with no alarm left, and the machine was cut off again.

**Cause.** Signers compared a rival roster only for machines that had gone.

**Fix.** A signer stores each machine that was cut off before the fork and has another credential on the rival branch. It raises `lapsed` until that machine is vouched for or revoked.

**Wrong guesses.** None. It does not vouch unasked, since a page does not prove who vouched, or for which keys.

**Cost.** The command must still be repeated. A signer that was off until the fork had healed raises no alarm, and none does if the removal was lost too.

**Tests.** `forks/lost-vouch-raises-no-alarm`.
