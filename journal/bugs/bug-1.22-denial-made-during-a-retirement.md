# 1.22: a denial that is made while its signer is being retired lapses

**Found by** a review of the guard for denials, by a model, and then shown on real processes.

**Showed as** a machine that was let in again, with the `lapsed` alarm. Its signer and the machine that enforced the denial were cut off while the others sealed the retirement.

**No fix is possible.** Every node gets the same bytes, at the same times, in these runs:

- **A.** The signer has not heard of its retirement, and its operator revokes a machine. That should stay out.
- **B.** The retirement is sealed, and someone who has the retired key signs that denial, and shows it to a machine that is behind. The machine must be let in (S6).

Where signers hold the denial before they vote, [the change waits](bug-1.2-change-ends-approved-denial.md). `revoke` exits with 5 in A, and never reports success.

**Test.** `signers/denial-made-during-retirement-lapses` is an expected failure.
