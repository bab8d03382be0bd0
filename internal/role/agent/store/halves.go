package store

import (
	"bytes"
	"errors"
	"math/bits"

	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/record"
	"meshlock/internal/migrate/agentstore"
)

const (
	// JournalFile is the name of the journal.
	JournalFile = "journal"

	// fullRoom is the size of each half of it, until more is needed.
	fullRoom = 128 << 10
	// leastRoom is what a full disk can make of one reserve of 0.6.0.
	leastRoom = agentstore.SpareSize / 2
)

// blank is written to set room aside. A write into room that is only allocated would have to sync the file's layout too.
var blank [2 * fullRoom]byte

func blanks(size int) (pieces [][]byte) {
	for ; size > 0; size -= len(blank) {
		pieces = append(pieces, blank[:min(size, len(blank))])
	}
	return pieces
}

// halves is a file that is written in place, as the journal and the reserve are. One half holds a run of records: a base, which has all that is to be
// kept, and what was added since. The next base goes to the other half, so that a torn one costs
// nothing. Either is one write and one sync, and needs no free space. Records are numbered as they are tried.
type halves struct {
	disk disk.Disk
	name string
	file disk.File
	// room is the size of a half, or 0 while there is no file.
	room       int
	start, end int // of the run
	// reach is how far each half may hold other than zeros.
	reach [2]int
	// tried is the greatest number that a record has had, and last that of the run's last.
	tried, last uint64
	// sound says that the run may be added to.
	sound bool
	// unsure is the run that was read, for as long as it may be only in the cache.
	unsure []byte
}

// read returns the newest run, and the number of a record that the file proves was once durable.
func (h *halves) read(data []byte) (run []record.Record, reached uint64) {
	for at, r := range record.All(data) {
		h.tried = max(h.tried, r.Height)
		switch {
		case r.Kind == record.Base && r.Whole && r.Height > h.last && at&(at-1) == 0:
			run, h.start = nil, at
		case r.Kind != record.Added:
			continue
		case !r.Whole || at != h.end || r.Height != h.last+1:
			reached = max(reached, r.Height-1) // nothing is added before the last write has worked
			continue
		}
		run, h.end, h.last = append(run, r), at+r.Size, r.Height
	}
	if h.room = len(data) / 2; h.room < leastRoom || bits.OnesCount(uint(len(data))) != 1 || h.start%h.room != 0 || h.end > h.start+h.room {
		h.room = 0 // it was cut short
		return run, reached
	}
	for half := range h.reach {
		h.reach[half] = usedOf(data[half*h.room:][:h.room])
	}
	h.sound, h.unsure = h.tried == h.last, data[h.start:h.end]
	return run, reached
}

func usedOf(half []byte) int {
	const step = 512
	for len(half) > 0 && bytes.HasSuffix(half, blank[:step]) {
		half = half[:len(half)-step]
	}
	return len(half)
}

// open holds the file, and makes what was read durable. A sync alone would not: one
// that failed in an earlier process has left its bytes readable, and given them up.
func (h *halves) open() (err error) {
	if h.file == nil {
		file, err := h.disk.Open(h.name)
		if err != nil {
			return err
		}
		h.file = file
	}
	if h.unsure != nil {
		if err = errors.Join(h.write(h.start, h.unsure), h.disk.SyncDir()); err == nil {
			h.unsure = nil
		}
	}
	return err
}

// write lets go of a file that fails. Held open, it would keep the disk from being unmounted for repair, and not see the mended one.
func (h *halves) write(at int, pieces ...[]byte) error {
	err := disk.Put(h.file, at, pieces...)
	if err != nil {
		h.release()
	}
	return err
}

// release closes the file, if it is open. The next write opens it again.
func (h *halves) release() {
	if h.file != nil {
		_ = h.file.Close() // all that counts was synced
		h.file = nil
	}
}

// takes reports whether a body of some size can be added to the run.
func (h *halves) takes(size int) bool {
	return h.sound && h.end+record.HeaderSize+size <= h.start+h.room
}

// put durably writes a record of either kind. A base also wipes the rest of its half.
func (h *halves) put(kind record.Kind, body [][]byte) error {
	if err := h.open(); err != nil {
		return err
	}
	h.tried++
	pieces, size := record.Frame(kind, h.tried, body...)
	start, at := h.start, h.end
	if kind == record.Base {
		start = (1 - h.start/h.room) * h.room
		at, pieces = start, append(pieces, blanks(h.reach[start/h.room]-size)...)
	}
	reach := &h.reach[start/h.room]
	*reach = max(*reach, at+size-start)
	err := h.write(at, pieces...)
	if h.sound = err == nil; h.sound {
		h.start, h.end, h.last, *reach = start, at+size, h.tried, at+size-start
	}
	return err
}

// create replaces the file by one with halves of some size, and one base.
func (h *halves) create(room int, body [][]byte) error {
	draft := h.name + ".new"
	err := h.install(draft, h.disk.Write, room, body)
	if err != nil {
		_ = h.disk.Remove(draft) // only frees space
	}
	return err
}

// install fills a file, and renames it to take the place of the present one.
func (h *halves) install(name string, write func(string, ...[]byte) error, room int, body [][]byte) error {
	pieces, size := record.Frame(record.Base, h.tried+1, body...)
	if err := write(name, append(pieces, blanks(2*room-size)...)...); err != nil {
		return err
	} else if err := h.disk.Sync(name); err != nil {
		return err
	}
	h.release()
	// After a failure from here on a power cut may leave either file, so neither takes a write.
	*h = halves{disk: h.disk, name: h.name, tried: h.tried + 1}
	if err := h.disk.Rename(name, h.name); err != nil {
		return err
	} else if err := h.disk.SyncDir(); err != nil {
		return err
	}
	h.room, h.end, h.reach[0], h.last, h.sound = room, size, size, h.tried, true
	return nil
}
