package store

// Unsure reports evidence that the machine has lost denials, and cannot tell which: the journal had no room for one,
// or is lost with more than its note has. A disk that is slow or takes no writes at the start is no such evidence.
func (j *Journal) Unsure() bool { return j.unsure }

// Assure ends that.
func (j *Journal) Assure() {
	j.unsure = false
	j.markUnsure()
	j.save()
}

// markUnsure has the next start told what it will be. A journal that has never been unsure stays as 0.7.0 reads it.
func (j *Journal) markUnsure() {
	if e := (&entry{kind: entryUnsure, unsure: j.unsure || j.overflowing}); e.unsure || j.byKey[e.key()] != nil {
		j.keep(e, forever, nil)
	}
}
