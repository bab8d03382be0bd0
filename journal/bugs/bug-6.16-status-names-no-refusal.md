# 6.16: `status` never named the reason for a refusal

**Found by** independent testing of machines, and independent review, by a model.

**Showed as** a count of refusals on one machine and nothing on the other.

**Cause.** The agent kept its refusals, and the daemon passed on only their number. A peer's refusal of this machine was not kept.

**Fix.** `status` lists the latest 16 of both kinds.

A third cause turned up when an unrelated change shifted the simulation's random numbers: a dialler that held a denial often made no refusal at all. Its patience ended just after a tick,
and its 5 s ran out at the next. `TestARealDenialPassesNothingWhileItIsDoubted` had passed by its seed, and failed for 10 of 12 fleet sizes. A contact now ticks when its patience ends.

**Tests.** `TestBothEndsOfARefusedContactNameTheReason`; in `e2e/outside`, `monitoring/status-names-no-refusal` and `monitoring/refusal-missing-from-status`.
