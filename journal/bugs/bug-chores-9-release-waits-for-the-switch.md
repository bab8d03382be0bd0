# Before the switch, `--release` held up a stolen signer's removal

**Found by** the report `chores`, on real processes.

**Showed as** a `revoke-keys --release` that exited with 5, and left the thief's machines in.

**Cause.** A release burns tickets, which the old rules do not have.

**Fix.** If the key has no unsealed denial, the removal goes ahead without the release. Otherwise the refusal names the flag, and says what to do instead.

**Left.** A real release still waits for the switch, since this release no longer makes the old form.

**Tests.** `TestBeforeTheSwitchAReleaseOfNothingHoldsNoRemovalUp`; `removal-with-release-waits-for-the-switch`.
