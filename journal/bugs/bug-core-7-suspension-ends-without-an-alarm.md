# A restored signer's suspension ended with no alarm, if it had suspended that machine before

**Found by:** core-7, in the testing of 0.10.0 on real processes.

**Showed as:** The machine was trusted, and no node raised `lapsed`.

**Cause:** The signer took any change of the machine's count of suspensions for the seal of its hold. The blocks that it had yet to fetch changed that count.

**Fix:** A signer that has yet to catch up notes no count. Once it has caught up, it raises the alarm unless the machine is suspended or the hold is still open.

**Wrong guesses:** Looking for the hold's own entry in a block is not enough. Without a reason, the new hold is byte for byte the one that was sealed and then resumed.

**Cost:** The alarm is false if the hold was sealed and approvers resumed the machine before the signer caught up.

**Test:** `suspensions/restored-signers-suspension-ends-without-alarm`.
