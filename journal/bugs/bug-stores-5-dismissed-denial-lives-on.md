# A dismissed old denial lived on in a machine that had been off

**Found by** the report `stores`, on real processes.

**How it showed.** A machine that was off during the end of old agents and a dismissal went on refusing a good machine.

**Cause.** It dated the leftover by the head at which it made it, which was after the dismissal.

**Fix.** Any dismissal ends an old denial's leftover, since the rules allow none before the end of old agents.

**Test.** `TestADismissalEndsAnOldDenialOnANodeThatWasAway` and `upgrades/dismissed-old-denial-lives-on-a-machine-that-was-off`.
