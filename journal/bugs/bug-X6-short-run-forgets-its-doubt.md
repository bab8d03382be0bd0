# X6: a very short run on a read-only disk left no trace of its doubt

**Found by** the fleet's simulation. The fix comes from a2454cdd.

**Showed as** a machine that passed traffic without asking the signers, after it had started on a read-only disk, been killed at once, and started again on the mended disk.

**Cause.** The tmpfs copy, which alone could hold the doubt, was first written 20 ms after the start.

**Fix.** A start that is in doubt writes the copy before it returns. That costs one write to tmpfs.

**Test.** `TestG6EvenTheShortestRunOnAReadOnlyDiskLeavesItsDoubt`.
