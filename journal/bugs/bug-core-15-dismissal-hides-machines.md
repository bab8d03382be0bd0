# The plan of a dismissal named none of the thief's machines

**Found by** the report `core`, on real processes.

**Showed as** a plan with no machine, after which one was back in.

**Cause.** The plan listed the machines that denials name, and a removal names none.

**Fix.** It compares each machine's verdict with that of a copy of the list without the stale denials.

**Left.** The plan does not say that dismissing an overtaken `--release` brings the holds of that key back.

**Tests.** `TestWhatFewSignersEnforceStaysInForceThereUntilItIsRepeatedOrDismissed/removal_true`; `dismissal-hides-a-thiefs-machines`.
