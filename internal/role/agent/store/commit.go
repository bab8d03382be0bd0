package store

import (
	"bytes"
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/record"
)

// slack keeps a short run from being begun again often.
const slack = 8 << 10

var nothing = Write{Do: func(disk.Disk) error { return nil }}

// save has what is due written, and the file made or grown if need be.
func (j *Journal) save() {
	if j.tmpfsCopy.save(); j.room > 0 && (len(j.due) > 0 || j.overflowing || j.rewritten < j.erased) {
		j.write.Save()
	}
	if j.room < j.wanted() && !j.enlarge.Unsaved() {
		j.enlarge.Save()
	}
}

// needed is the size of all that is to be kept.
func (j *Journal) needed() int {
	size := j.size
	for _, it := range j.due {
		size += len(it.data) - len(it.kept)
	}
	return size
}

// wanted is the room that leaves a quarter free.
func (j *Journal) wanted() int {
	room := fullRoom
	for size := j.neededBesidesSummary() + j.forSummary; size > room/4*3; {
		room *= 2
	}
	return room
}

// limit is what a base may hold. Its last part takes no denial, so that a loss can always be recorded.
func (j *Journal) limit(kind entryKind) int {
	const forLosses = 128
	if kind == entryDenial {
		return j.room - 2*record.HeaderSize - forLosses
	}
	return j.room - 2*record.HeaderSize
}

// A version is an item as it was when a write began.
type version struct {
	*item
	written []byte
}

// prepare writes those of the due items that fit. The others wait for room.
func (j *Journal) prepare() Write {
	batch, size, overflowing := j.fitting()
	if overflowing != j.overflowing {
		j.overflowing = overflowing
		j.markOverflow()
		batch, size, _ = j.fitting()
	}
	erased := j.erased
	if len(batch) == 0 && j.rewritten == erased {
		return nothing
	}
	entries, added := make([][]byte, len(batch)), 0
	for i, v := range batch {
		entries[i], added = v.written, added+len(v.written)
	}
	kind := record.Added
	if j.rewritten < erased || !j.log.takes(added+record.HeaderSize) || j.log.end-j.log.start > 2*size+slack {
		kind, entries = record.Base, j.base(batch)
	}
	done := func(err error) {
		if err == nil {
			j.rewritten = erased
		}
		j.wrote(batch, err)
	}
	return Write{Done: done, Do: func(disk.Disk) error { return unkept(j.log.put(kind, bodyOf(entries...))) }}
}

// fitting returns the due items that fit, the size of all that is then kept, and whether a denial is left out.
func (j *Journal) fitting() (batch []version, size int, overflowing bool) {
	size = j.size
	for _, it := range j.due {
		if more := len(it.data) - len(it.kept); size+more <= j.limit(entryKind(it.data[0])) && (!it.legacy || j.room >= fullRoom) {
			batch, size = append(batch, version{it, it.data}), size+more
		} else if it.is(entryDenial) && !j.durable(it) {
			overflowing = true
		}
	}
	return batch, size, overflowing
}

func unkept(err error) error {
	if err != nil {
		return fmt.Errorf("a restart would forget whom it shuts out: %w", err)
	}
	return nil
}

// base lists all that the disk has, as it is after a batch. In place of the denials that the stored head has
// settled, it names that head's height as owed, so a start that has lost the head cannot forget both.
func (j *Journal) base(batch []version) (entries [][]byte) {
	newer := make(map[*item][]byte, len(batch))
	for _, v := range batch {
		newer[v.item] = v.written
	}
	for _, it := range j.items {
		if data := newer[it]; data != nil {
			entries = append(entries, data)
		} else if it.kept != nil {
			entries = append(entries, it.kept)
		}
	}
	if j.settled > j.owed.Height {
		entries = append(entries, codec.Encode(&entry{kind: entryOwed, owed: Owed{j.owed.Unknown, j.settled}}))
	}
	return entries
}

func (j *Journal) wrote(batch []version, err error) {
	if err != nil {
		return
	}
	var told []func()
	for _, v := range batch {
		if j.holds(v.item) {
			j.size, v.kept = j.size+len(v.written)-len(v.kept), v.written
			if v.due = !bytes.Equal(v.data, v.kept); !v.due && v.stored != nil {
				told, v.stored = append(told, v.stored), nil
			}
		}
	}
	j.due, j.last = slices.DeleteFunc(j.due, func(it *item) bool { return !it.due }), j.log.last
	j.note.SaveIn(noteAfter)
	for _, stored := range told {
		stored()
	}
	j.tmpfsCopy.afterJournal()
}

// prepareRoom makes the file, or a larger one. That says from the first what is owed.
func (j *Journal) prepareRoom() Write {
	var batch []version
	for _, it := range j.due {
		if it.is(entryNetwork) || it.is(entryOwed) || it.is(entryOverflowing) {
			batch = append(batch, version{it, it.data})
		}
	}
	room, body, first := j.wanted(), bodyOf(j.base(batch)...), j.size == 0
	if room <= j.room {
		return nothing
	}
	var made bool
	return Write{Do: func(d disk.Disk) error {
		err := j.log.create(room, body)
		if made = err == nil; !made && first && j.legacy.files.Spare != "" {
			made = j.log.install(j.legacy.files.Spare, d.Overwrite, leastRoom, body) == nil
		}
		if made {
			_ = j.log.open() // the first write tries again, and reports it
		}
		if err != nil && j.log.room > 0 {
			return fmt.Errorf("setting room aside for denials: %w", err)
		}
		return unkept(err)
	}, Done: func(error) {
		if j.room = j.log.room; made {
			j.wrote(batch, nil)
		}
		j.save()
	}}
}
