# 6.24: one signer off and one wrong clock passed for an outage

**Found by** independent testing of the fixes to monitors, by a model.

**Showed as** 503 from every signer's `/readyz` while revocations were sealed at once, and a skew of 0 on the wrong clock.

**Cause.** A beacon needs a quorum's clocks to agree, and a seal does not. The fix for 6.7 took the lack of beacons for a lack of seals. The skew was measured from beacons too.

**Fix.** A leader's request for a beacon at the signer's head is sign enough that the leader is at work. The skew is taken from the median of the signers' clocks, which [5.19](bug-5.19-slow-signer-on-a-busy-log.md) gathers.
If those split evenly, the time in the leader's last request settles it.

Nodes still call themselves stale meanwhile, which is true: nothing proves their head to be the newest.

**Tests.** `TestClocksThatHoldUpBeaconsAreNamedAndPassForNoOutage`; `monitoring/wrong-clock-passes-for-an-outage`.
