# A retry noted a machine twice if it had left meanwhile

**Found by:** whole-8.

**Showed as:** Two equal `note` events for the machine that had left, and for the other one once the smaller batch fitted the budget.

**Cause:** Only a note from after a departure guarded the next holder of the name. A permit also got a new note whenever it acted, to charge it.

**Fix:** Any note about a machine that leaves guards its name, so the guard now also holds before the first retry. A permit's note is repeated only if the day's count lacks that machine.

**Wrong guesses:** None.

**Cost:** It caused [reask-2](bug-reask-2-discarded-request-shields-a-name.md), whose fix leaves out the notes of discarded requests.

**Test:** `TestARetryNotesNoMachineTwiceIfOneHasLeft`.
