# A sheet of tokens with a column "Member for" made members with no end

**Found by:** wild-8, in the testing of 0.10.0 on real processes.

**Showed as:** Exit 0 after a note.

**Cause:** Only the headings that look like a depot, a count of uses or an expiry were refused.

**Fix:** So is a filled column that looks like a member's end, unless a flag gives one.

**Test:** `tokens/token-sheet-ignores-members-ends`.
