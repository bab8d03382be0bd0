package store

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/record"
)

const (
	// NoteFile is to the journal what HeightFile is to the heads: it names a record that was durable, and
	// needs no sync itself. It also copies the newest denials, which the signers may lack if the journal is lost.
	NoteFile = "journal-note"
	noteSize = 4 << 10
	// noteAfter lets a burst of denials share one note.
	noteAfter = time.Second / 2
)

type note struct {
	record  uint64
	denials []entry
	// unsynced says that it has changed since the last Flush, and sync that one waits for it.
	unsynced, sync bool
}

// readNote passes over one that is missing, unreadable, torn or of another network, which must stall nobody.
func readNote(d disk.Disk, network trust.Hash) note {
	data, _ := d.Read(NoteFile)
	r := record.Unframe(data)
	if entries, _ := entriesOf(r.Body); r.Kind == record.Base && len(entries) >= 2 && entries[0].network == network {
		return note{record: r.Height, denials: entries[2:]}
	}
	return note{}
}

func writeNote(d disk.Disk, number uint64, body [][]byte) error {
	pieces, size := record.Frame(record.Base, number, body...)
	return d.Overwrite(NoteFile, append(pieces, blanks(noteSize-size)...)...)
}

func (j *Journal) prepareNote() Write {
	// While the journal is away, the old note may be all that tells of its loss.
	if j.room == 0 || j.write.err != nil || j.last < j.noted.record {
		return nothing
	}
	entries := [][]byte{codec.Encode(&entry{kind: entryNetwork, network: j.network}), codec.Encode(&entry{kind: entryOwed, owed: j.owed})}
	left := noteSize - 2*record.HeaderSize - sizeOf(entries)
	for _, it := range slices.Backward(j.items) {
		if it.until == forever && it.is(entryDenial) && len(it.data) <= left {
			entries, left = append(entries, it.data), left-len(it.data)
		}
	}
	record, sync := j.last, j.noted.sync
	j.noted.record, j.noted.unsynced, j.noted.sync = record, !sync, false
	return Write{Do: func(d disk.Disk) error {
		if err := writeNote(d, record, bodyOf(entries...)); err != nil || !sync {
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
