package store

import (
	"errors"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/edge/disk"
)

const (
	// FillFile holds the pages that an unfinished jump has brought, so that a restart need not fetch them again.
	FillFile = "fill"
	// fillDelay spares the disk a jump that is soon over.
	fillDelay = 4 * time.Second
)

// A Fill keeps a roster that is part old and part new. It proves nothing, and a
// jump compares all of it with its source's. So damage only costs time.
type Fill struct {
	file *File
	// whole is the roster of the verified head, and guess is that with what has come since.
	whole, guess roster.Roster
	// written is what a start would make of the file. It is unset if there is to be none.
	written *roster.Roster
	// stale says that the file is to be begun again.
	stale bool
}

// A fillRecord is the pages that differ from the record before, or at first from the whole roster. The others are empty.
type fillRecord struct {
	slots uint32
	pages [][]byte
}

func (r *fillRecord) Code(c *codec.Coder) {
	codec.Uint(c, &r.slots)
	codec.ListOf(c, &r.pages, roster.MaxPages, func(c *codec.Coder, page *[]byte) { c.Bytes(page, roster.MaxPageBytes) })
}

// OpenFill lays what the file has over the stored head's roster.
func OpenFill(w *Writer, whole roster.Roster) *Fill {
	f := &Fill{whole: whole, guess: whole}
	f.file = w.Add(f.prepare)
	data, err := w.disk.Read(FillFile)
	if err != nil {
		return f
	}
	found, taken := scanRecords(data), 0
	for _, r := range found.records {
		var record fillRecord
		draft := f.guess.Edit()
		if r.kind != kindFill || codec.Decode(r.body, &record) != nil || draft.SetPages(0, record.pages) != nil {
			break
		}
		next, err := draft.FinishPages(record.slots)
		if err != nil {
			break
		}
		f.guess, taken = next, taken+1
	}
	f.written, f.stale = new(f.guess), taken < len(found.records) || found.size < len(data)
	return f
}

// Guess returns the best start for a jump.
func (f *Fill) Guess() roster.Roster { return f.guess }

// KeepGuess notes how far a jump has come.
func (f *Fill) KeepGuess(guess roster.Roster) {
	if f.guess = guess; guess.Root() == f.whole.Root() {
		f.Reset(guess)
	} else {
		f.file.SaveIn(fillDelay)
	}
}

// Reset starts again from the roster of a new head.
func (f *Fill) Reset(whole roster.Roster) {
	if f.whole, f.guess = whole, whole; f.written != nil {
		f.stale = true
		f.file.SaveIn(fillDelay)
	}
}

func (f *Fill) prepare() Write {
	from, to, write := f.whole, f.guess, disk.Disk.Write
	if f.written != nil && !f.stale {
		from, write = *f.written, disk.Disk.Append
	}
	if f.stale, f.written = false, &to; to.Root() == f.whole.Root() {
		f.written = nil
		return Write{Do: func(d disk.Disk) error {
			_ = d.Remove(FillFile) // one that stays is only a poor guess
			return nil
		}}
	}
	return Write{
		Do: func(d disk.Disk) error {
			pieces, _ := frame(kindFill, 0, codec.Encode(differences(from, to)))
			if err := write(d, FillFile, pieces...); err != nil {
				return err
			}
			return errors.Join(d.Sync(FillFile), d.SyncDir())
		},
		Done: func(err error) { f.stale = f.stale || err != nil },
	}
}

func differences(from, to roster.Roster) *fillRecord {
	record := &fillRecord{to.Slots(), make([][]byte, to.Pages())}
	for page := range to.Pages() {
		if page >= from.Pages() || from.PageHash(page) != to.PageHash(page) {
			record.pages[page] = to.Page(page)
		}
	}
	return record
}
