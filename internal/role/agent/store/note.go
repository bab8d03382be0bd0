package store

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
)

const (
	// NoteFile is to the journal what HeightFile is to the heads: it names a record that was durable, and
	// needs no sync itself. It also says what is owed if the journal is lost, and copies the newest denials,
	// which no source can be trusted to give back.
	NoteFile = "journal-note"
	noteSize = 4 << 10
	// noteAfter lets a burst of denials share one note.
	noteAfter = time.Second / 2
)

type note struct {
	record uint64
	// Owed.Denials says that its copies are not all.
	Owed
	// onDisk is the digest that the file has, which may be an older one.
	onDisk  [8]byte
	denials []entry
	// unsynced says that it has changed since the last Flush, and sync that one waits for it.
	unsynced, sync bool
}

// readNote passes over one that is missing, unreadable, torn or of another network, which must stall nobody.
func readNote(d disk.Disk, network trust.Hash) note {
	data, _ := d.Read(NoteFile)
	r := unframe(data)
	if entries, _ := entriesOf(r.body); r.kind == kindBase && len(entries) >= 2 && entries[0].network == network {
		return note{record: r.height, Owed: entries[1].owed, onDisk: entries[1].owed.Digest, denials: entries[2:]}
	}
	return note{}
}

func writeNote(d disk.Disk, record uint64, body [][]byte) error {
	pieces, size := frame(kindBase, record, body...)
	return d.Overwrite(NoteFile, append(pieces, blanks(noteSize-size)...)...)
}

// Note takes the digest of the open denials, once they are all durable.
func (j *Journal) Note(digest [8]byte) {
	if digest != j.noted.Digest || j.last > j.noted.record {
		j.noted.Digest = digest
		j.note.SaveIn(noteAfter)
	}
}

func (j *Journal) prepareNote() Write {
	// While the journal is away, the old note may be all that tells of its loss.
	if j.room == 0 || j.write.err != nil || j.last < j.noted.record {
		return nothing
	}
	owed := Owed{Digest: j.noted.Digest, Height: max(j.noted.Height, j.owed.Height)}
	if j.owed.Denials {
		owed.Digest = j.owed.Digest
	}
	owed.Denials = j.unsure || j.overflowing
	entries := [][]byte{codec.Encode(&entry{kind: entryNetwork, network: j.network}), codec.Encode(&entry{kind: entryOwed, owed: owed})}
	left := noteSize - 2*headerSize - len(entries[0]) - len(entries[1])
	for _, it := range slices.Backward(j.items) {
		switch {
		case it.until != forever || !it.is(entryDenial):
		case len(it.data) <= left:
			entries, left = append(entries, it.data), left-len(it.data)
		default:
			owed.Denials = true
		}
	}
	entries[1] = codec.Encode(&entry{kind: entryOwed, owed: owed})
	record, sync := j.last, j.noted.sync
	j.noted.record, j.noted.unsynced, j.noted.sync = record, !sync, false
	var written bool
	done := func(error) {
		if written && j.noted.onDisk != owed.Digest {
			j.noted.onDisk = owed.Digest
			j.tmpfsCopy.save()
		}
	}
	return Write{Done: done, Do: func(d disk.Disk) error {
		err := writeNote(d, record, bodyOf(entries...))
		if written = err == nil; !written || !sync {
			return err
		}
		return errors.Join(d.Sync(NoteFile), d.SyncDir())
	}}
}

func (j *Journal) flushNote(done func()) {
	if j.noted.unsynced || j.note.timer != nil {
		j.noted.sync = true
		j.note.Save()
	}
	j.note.Then(func(error) { done() })
}
