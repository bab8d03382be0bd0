# retell-3: a smaller proposal replaced the motive of one that had shrunk

**Found by:** trying the fixes on real processes. The fix of reask-11 caused the first half.

**Showed as:** One machine of a proposal was revoked alone, a second proposal named the rest, and the first was approved. If only the first had a motive, it was lost. If only the second had one, it was blamed.

**Cause:** The second proposal's note fitted the shrunken batch. It was told apart only if it was not blank, and shorter than the first note.

**Fix:** A note about part of a batch never replaces one about the whole, nor gives a motive to a blank note with the same list.

**Wrong guesses:** Naming the gone machines in the note too was not built: that would speak of revocations which other requests caused.

**Cost:** A blank note about part of a batch is filled in only after the seal. Two notes with the same partial list and different motives still read as a correction.

**Tests:** `TestASmallerProposalLeavesTheMotiveOfOneThatHasShrunk` and `reasons/smaller-proposal-replaces-the-motive`.
