# A beaten copy took the holder's relayed calls

**Found by.** The report gate-3.

**Showed as.** Some pings of a healthy machine were refused, and others had no answer.

**Cause.** A ring reaches every copy of a machine, and the first answer won.

**Fix.** A copy that has given up its slot ignores rings.

**Test.** `TestABeatenCopyLeavesRingsToTheHolder`.
