# whole-K64: `fleet` called a depot silent that reached only other depots

**Found by:** the judge of records under load, once it had lost its excuse for lost polls.

**Showed as:** A depot behind NAT was cut off from every server, and got each block from another depot. `fleet` listed its machines as silent.

**Cause:** Blocks and denials cross the spares that roots keep in other depots. Polls did not.

**Fix:** A machine passes each poll to the roots that keep it as a spare, as it already did inside its depot. A root takes the poll only if it has heard no source outside its depot for two signs of life.
Polls are not signed, so two limits keep a lying machine from flooding the fleet. Spares cannot use the last 8 of a machine's 32 polls. A machine that has had no head or beacon for 15 s passes no poll to such roots.

**Wrong guesses:** The first attempt passed its test and failed on real processes. It counted a dial that was still under way as a source that had been heard.

**Cost:** One small frame on each spare for each poll. A depot whose roots' spares are all cut off from the servers too is polled only within 15 s of a block. Both depots must run this release.

**Tests:** `TestARootAnswersByItsFarSpareOnlyWhileItHearsNoSource`, and `monitoring/fleet-misses-a-depot-that-only-machines-reach`.
