# One idempotency key got several strings for its token

**Found by:** api-7.

**Showed as:** A retry gave the same `id` and another `token`.

**Cause:** The string pinned the signer's head at the time of the answer.

**Fix:** It pins the block that holds the token, and the first answer is made as a repeat is. The string still changes if the replicas do, since it must lead to them.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestOneIdempotencyKeyGetsOneText`.
