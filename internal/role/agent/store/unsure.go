package store

import (
	"errors"

	"meshlock/internal/edge/disk"
)

// Unsure reports evidence that the machine may have shut out someone, before it started, and cannot tell whom:
// the journal took no write at the start, had no room for a denial, or is lost with more than its note has.
func (j *Journal) Unsure() bool { return j.unsure || j.untried }

// Assure ends that.
func (j *Journal) Assure() {
	j.unsure, j.untried = false, false
	j.markUnsure()
	j.save()
}

// markUnsure has the next start told what it will be. A journal that has never been unsure stays as 0.7.0 reads it.
func (j *Journal) markUnsure() {
	if e := (&entry{kind: entryUnsure, unsure: j.unsure || j.overflowing}); e.unsure || j.byKey[e.key()] != nil {
		j.keep(e, forever, nil)
	}
}

// takesWrites tries whether the file, of which data was read, can be written. One failure may be chance.
func (h *halves) takesWrites(data []byte) bool {
	try := func() error {
		rewrites := h.unsure != nil
		if err := h.open(); err != nil || rewrites {
			return err
		}
		last := (2-h.start/h.room)*h.room - 1 // of the half that is not in use
		return disk.Put(h.file, last, data[last:last+1])
	}
	err := try()
	return err == nil || !errors.Is(err, disk.ErrHung) && try() == nil
}
