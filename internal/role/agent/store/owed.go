package store

import "meshlock/internal/core/lineage"

// Owed returns what the machine has lost.
func (j *Journal) Owed() Owed { return j.owed }

// Owe has that stored, so that no restart forgets a loss. The zero value ends it.
func (j *Journal) Owe(owed Owed) {
	j.owed = owed
	j.keep(&entry{kind: entryOwed, owed: owed}, forever, nil)
	j.save()
}

// Doubt takes evidence that the disk may lack some of what the last run enforced.
// That is no loss if the tmpfs copy remembers the run.
func (j *Journal) Doubt() {
	if !j.remembered {
		j.Owe(Owed{Unknown: true, Height: j.owed.Height})
	}
}

// markOverflow tells the next start whether a denial had no room.
func (j *Journal) markOverflow() {
	if e := (&entry{kind: entryOverflowing, overflowing: j.overflowing}); e.overflowing || j.byKey[e.key()] != nil {
		j.keep(e, forever, nil)
	}
}

// markBeyond tells the next start how far the machine has been ahead of its file of heads.
func (j *Journal) markBeyond(b beyond, run lineage.ID) {
	j.keep(&entry{kind: entryBeyond, beyond: b}, b.height, nil)
	j.markBranch(run, b.height)
}

// Branch returns the run and the height of the highest head that the machine has enforced and that its file of heads
// may lack, or zero. A head of another branch does not make up for that one, however high it is.
func (j *Journal) Branch() lineage.Stretch { return j.branch }

// markBranch keeps that until the file of heads is as high. A head from before the first run has no branch to keep.
func (j *Journal) markBranch(run lineage.ID, height uint64) {
	if run != (lineage.ID{}) && height > j.branch.Last {
		j.branch = lineage.Stretch{Run: run, Last: height}
		j.keep(&entry{kind: entryBranch, branch: j.branch}, height, nil)
	}
}

// checkBeyond follows a start at a whole head, whose reserve ends with some record. If the last run
// had enforced more than those hold, the machine owes that height.
func (j *Journal) checkBeyond(height, record uint64) {
	last := j.found.beyond
	if last.record <= record {
		return
	}
	j.keep(&entry{kind: entryBeyond}, forever, nil) // in the same write as what is owed
	if last.height > max(height, j.owed.Height) && !j.remembered {
		j.Owe(Owed{Unknown: j.owed.Unknown, Height: last.height})
	}
}
