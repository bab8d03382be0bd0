# servers-2: a release that nobody approved was called done

**Found by.** The report servers-2.

**Showed as.** The signer's whole budget was sealed first. `proposal wait` exited with 0, while the machines were revoked for good.

**Cause.** A spent budget ends a signer's denials in the same field as a release, and the outcome read only that field.

**Fix.** The outcome also reads the signer's tally for that epoch, or the epoch's last blocks if a refill has cleared the tally. A release that came too late fails and says why. So does repeating `signer release`.

**Wrong guesses.** None.

**Cost.** If the epoch went on for over 4,096 blocks and ended with a refill, an old release's outcome is refused, with a pointer to `log`.

**Test.** `TestAReleaseIsDoneOnlyIfTheLogHasIt`, `revocations/unapproved-release-is-called-done`.
