# joins-2: a machine that was off during its re-vouch was locked out, if over 256 were re-vouched

**Found by** the report joins-2.

**Showed as** a kept machine that no peer would serve or talk to. After `replica set` that never ended, though every server was healthy.

**Cause.** A peer knew such a machine only by its new credential, and held only 256 of those beyond its own depot. A machine that no peer knew could not learn of new replicas either.

**Fix.** Every machine keeps the bare vouch of each re-vouch that it replays, and reads those in the removals that it stores. It puts the vouch into the old credential that a caller shows, and checks the result against the roster.
A peer also sends its checkpoints to an unrecognised machine whose replicas are out of date, and that machine turns to the new ones.

**Rejected.** Holding every credential would rewrite megabytes at each rotation. The identity in a binding has only 8 bytes, which is too few to let a key read the log.

**Cost.** With 15,000 re-vouched machines, about 2 MB of memory and 1.6 MB of disk on each machine, by arithmetic.

**Other limits tried.** 15,000 machines that were kept, signed again or handed over at a retirement; 9 removals that kept machines; 513 further epochs.

**After a jump.** A peer that had jumped over `sign --again` still lacked those vouches. If a jump carries a full 256 credentials, the machine now asks its source for the skipped vouches, 64 at a time. That takes two new messages, which 0.9.0 skips, and fewer bytes than replaying those blocks.

**Left.** A machine waits for a server if `sign --again` re-vouched it among over 256, and every peer that it reaches joined later, passed those blocks under 0.9.0, or lost its source just after its jump.
Giving each new machine all earlier vouches would add up to 1.6 MB to every join, for good.

**Tests.** Those of `vouches_test.go` in the agent; `signers/kept-machine-is-locked-out`, also with `replaced`.
