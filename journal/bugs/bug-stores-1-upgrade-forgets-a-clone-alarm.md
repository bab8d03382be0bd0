# After the upgrade, `reinstate` accepted a machine that was revoked with the clone alarm

**Found by:** stores-1, in the testing of 0.10.0 on real processes.

**Showed as:** The copy of the machine's disk returned.

**Cause:** Agents of 0.9.1 send no bulletin, and a missing bulletin was read as no alarm.

**Fix:** A machine that went before the switch to version 4 cannot be reinstated. Revocations were final when it went, so nothing that was promised is taken away.

**Wrong guesses:** Refusing every machine without a bulletin would also close the case of an agent of 0.9.1 that is revoked after the switch. But the manual promises that such a machine can be reinstated, and two tests of the upgrade do so. That narrower case is still open.

**Test:** `upgrades/upgrade-forgets-a-clone-alarm`.
