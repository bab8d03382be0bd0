package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
)

const forever = math.MaxUint64

// A Journal keeps a machine's denials, and what it knows that it has lost. Its room is set aside, and it is written
// in the urgent lane, so neither a full disk nor another file holds it up. Its methods belong to callbacks.
type Journal struct {
	log                  *halves
	write, enlarge, note *File
	network              trust.Hash
	// room and last are the log's, as of its last write.
	room int
	last uint64
	// settled is the height of the stored head.
	settled uint64

	byKey map[trust.Hash]*item
	// items are in the order of their coming. Due ones are yet to be written, and ending ones have an until.
	items, due, ending []*item
	// size is that of all that is kept, and forSummary the room that is kept free for a summary of the whole roster.
	size, forSummary int

	// found is what the start read, of all but denials, and denials the rest. Both are let go once taken up.
	found   entry
	denials []trust.Denial
	owed    Owed
	// hasEnded says that the disk or the tmpfs copy may hold denials that have been forgotten.
	hasEnded bool
	branch   lineage.Stretch
	noted    note
	legacy   *Legacy

	tmpfsCopy *TmpfsCopy
	// recalled says that the start found a tmpfs copy, and remembered that the copy has all that the last run enforced.
	recalled, remembered bool
	// overflowing says that a denial has no room.
	overflowing bool
	// erased counts the calls of Erase, and rewritten those after which the file has had a new base.
	erased, rewritten int
}

// An item is an entry that the journal is to keep.
type item struct {
	key trust.Hash
	// data is the encoded entry, and kept the version of it that the disk has.
	data, kept []byte
	// targets are the machines that a denial is against.
	targets []trust.Ref
	// until is the height of the stored head that makes it needless.
	until  uint64
	stored func()
	due    bool
	// legacy says that a file of an older version has it too, so it can wait for room.
	legacy bool
}

func (it *item) is(kind entryKind) bool { return it.data[0] == byte(kind) }

// OpenJournal loads all that can be read of a journal and of what it replaces, and says what is damaged.
// The mark is the one that is kept with the machine's keys. It fails only if the disk cannot be read.
func OpenJournal(w *Writer, network trust.Hash, mark uint64, tmpfsCopy *TmpfsCopy) (j *Journal, damage, err error) {
	j = &Journal{log: &halves{disk: w.disk, name: JournalFile}, network: network, byKey: map[trust.Hash]*item{}, tmpfsCopy: tmpfsCopy}
	j.enlarge, j.write, j.note = w.urgent.add(j.prepareRoom), w.urgent.add(j.prepare), w.Add(j.prepareNote)
	data, err := readOrLose(w.disk, JournalFile, NoteFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	entries, damage := j.load(data, err == nil, mark == Journalled)
	if j.legacy, err = openLegacy(w, network, mark); err != nil {
		return nil, nil, err
	}
	if j.log.room > 0 {
		_ = j.log.open() // the first write tries again, and reports it
	}
	if j.room = j.log.room; j.log.unsure == nil {
		j.last = j.log.last
	}
	j.keep(&entry{kind: entryNetwork, network: network}, forever, nil)
	for i := range entries {
		j.take(&entries[i], j.room > 0)
	}
	j.due = slices.DeleteFunc(j.due, func(it *item) bool {
		it.due = it.kept == nil || j.log.unsure != nil
		return !it.due
	})

	owed := j.found.owed
	if damage == nil && j.log.last == 0 {
		damage = j.legacy.files.Damage
	}
	owed.Unknown = owed.Unknown || j.found.overflowing || damage != nil
	if damage != nil {
		for i := range j.noted.denials {
			j.take(&j.noted.denials[i], false)
		}
	}
	if last := tmpfsCopy.recall(j); j.remembered {
		owed = last
	} else {
		owed.Unknown = owed.Unknown || last.Unknown
	}
	j.inherit(j.legacy.files.Denials)
	j.denials = append(j.denials, j.legacy.files.Denials...)
	j.noted.denials, j.legacy.files.Denials = nil, nil
	j.markOverflow()
	j.Owe(owed)
	if j.last > j.noted.record {
		j.note.SaveIn(noteAfter)
	}
	return j, damage, nil
}

// load returns the entries of the file, and why it may once have had more.
func (j *Journal) load(data []byte, exists, expected bool) (entries []entry, damage error) {
	run, reached := j.log.read(data)
	for _, r := range run {
		more, err := entriesOf(r.Body)
		if err != nil {
			reached, j.log.sound = forever, false
			break
		}
		entries = append(entries, more...)
	}
	if len(entries) > 0 && entries[0].network != j.network {
		*j.log, entries, reached, exists = halves{disk: j.log.disk, name: JournalFile}, nil, 0, false
	}
	j.noted = readNote(j.log.disk, j.network)
	switch reached = max(reached, j.noted.record); {
	case !exists && (expected || reached > 0):
		damage = errors.New("the journal is missing")
	case exists && (len(entries) == 0 || j.log.last < reached || j.log.room == 0):
		damage = fmt.Errorf("the journal is %w: a record is unreadable", ErrDamaged)
	case j.log.last == j.noted.record:
		j.log.unsure = nil
	}
	j.log.tried, j.log.sound = max(j.log.tried, j.noted.record), j.log.sound && damage == nil
	return entries, damage
}

// take adds an entry that was found at the start.
func (j *Journal) take(e *entry, kept bool) {
	known := j.byKey[e.key()] != nil
	it := j.keep(e, forever, nil)
	if kept {
		j.size, it.kept = j.size+len(it.data)-len(it.kept), it.data
	}
	switch e.kind {
	case entryDenial:
		if !known {
			j.denials = append(j.denials, e.denial)
		}
	case entryOwed:
		j.found.owed = e.owed
	case entryJump:
		j.found.jump = e.jump
		j.setEnd(it, e.jump.height())
	case entryOverflowing:
		j.found.overflowing = e.overflowing
	case entryBeyond:
		j.found.beyond = e.beyond
		j.setEnd(it, e.beyond.height)
	case entryBranch:
		j.branch = e.branch
		j.setEnd(it, e.branch.Last)
	case entryEvidence:
		j.found.evidence = e.evidence
		j.setEnd(it, e.evidence.height())
	case entryExcluded:
		j.found.excluded = e.excluded
		j.setEnd(it, e.excluded.Height())
	}
}

// Denials hands over those that were found at the start, settled or not.
func (j *Journal) Denials() (found []trust.Denial) {
	found, j.denials = j.denials, nil
	return found
}

// Legacy returns what is left of older versions' files.
func (j *Journal) Legacy() *Legacy { return j.legacy }

// Deny has a denial kept until it is ended. It calls stored once that is durable, perhaps at once.
func (j *Journal) Deny(d trust.Denial, stored func()) {
	j.keep(&entry{kind: entryDenial, denial: d}, forever, stored)
	j.save()
}

// DenyAll is Deny for a burst, which shares one write and one sync.
func (j *Journal) DenyAll(denials []trust.Denial, stored func(trust.Denial)) {
	for _, d := range denials {
		j.keep(&entry{kind: entryDenial, denial: d}, forever, func() { stored(d) })
	}
	j.save()
}

// End lets denials go once the stored head is at some height. That costs no write.
func (j *Journal) End(ids []trust.Hash, height uint64) {
	for _, id := range ids {
		if it := j.byKey[id]; it != nil {
			j.setEnd(it, height)
		}
	}
}

// Erase takes denials off the disk at once. It is for those that no head has ended, and that a start would therefore enforce.
func (j *Journal) Erase(ids []trust.Hash) {
	j.End(ids, 0)
	j.forget(func(it *item) bool { return slices.Contains(ids, it.key) })
	j.erased, j.hasEnded = j.erased+1, false
	j.tmpfsCopy.rewrite()
	j.save()
}

// HasDenials reports whether every denial is durable.
func (j *Journal) HasDenials() bool {
	return !slices.ContainsFunc(j.due, func(it *item) bool { return it.is(entryDenial) && !j.durable(it) })
}

func (j *Journal) durable(it *item) bool { return !it.due || it.legacy && j.legacy.files.Durable }

// Saved reports whether the file is there, with all that it is to hold.
func (j *Journal) Saved() bool { return len(j.due) == 0 }

// Flush calls done once the journal and its note are durable, or have failed or hung.
func (j *Journal) Flush(done func()) {
	tmpfsCopy := func() { j.tmpfsCopy.flush(done) }
	j.enlarge.Flush(func() { j.write.Flush(func() { j.flushNote(tmpfsCopy) }) })
}

func (j *Journal) keep(e *entry, until uint64, stored func()) *item {
	key, data := e.key(), codec.Encode(e)
	it := j.byKey[key]
	if it == nil {
		it = &item{key: key, until: forever}
		j.byKey[key], j.items = it, append(j.items, it)
		if e.kind == entryDenial {
			it.targets = blocklist.Machines(e.denial)
			j.tmpfsCopy.addDenial(data)
		}
	}
	j.setEnd(it, until)
	if it.data == nil || e.kind != entryDenial && !bytes.Equal(data, it.data) {
		if it.data = bytes.Clone(data); !it.due {
			it.due, j.due = true, append(j.due, it)
		}
	}
	if !j.durable(it) {
		it.stored = stored
	} else if stored != nil {
		stored()
	}
	return it
}

func (j *Journal) setEnd(it *item, until uint64) {
	if it.until == forever && until != forever {
		j.ending = append(j.ending, it)
	}
	it.until = until
}

func (j *Journal) holds(it *item) bool { return it.data != nil }

// settle forgets what a stored head makes needless. The next base leaves it out.
func (j *Journal) settle(height uint64) {
	j.settled = height
	if j.owed.Height <= height {
		j.owed.Height = 0
	}
	j.forget(func(it *item) bool { return it.until <= height })
}

// forget drops some of the items that have an end.
func (j *Journal) forget(needless func(*item) bool) {
	j.ending = slices.DeleteFunc(j.ending, func(it *item) bool {
		if j.holds(it) && needless(it) {
			delete(j.byKey, it.key)
			j.hasEnded = j.hasEnded || it.is(entryDenial)
			j.size, it.data, it.kept = j.size-len(it.kept), nil, nil
		}
		return it.until == forever || !j.holds(it)
	})
	gone := func(it *item) bool { return !j.holds(it) }
	if j.due = slices.DeleteFunc(j.due, gone); len(j.items) > 2*len(j.byKey) {
		j.items = slices.DeleteFunc(j.items, gone)
	}
}

// WriteJournal gives a disk that is not in use an empty journal, unless it has one.
func WriteJournal(d disk.Disk, network trust.Hash) error {
	if HasJournal(d) {
		return nil
	}
	body := bodyOf(codec.Encode(&entry{kind: entryNetwork, network: network}), codec.Encode(&entry{kind: entryOwed}))
	if err := (&halves{disk: d, name: JournalFile}).create(fullRoom, body); err != nil {
		return err
	}
	return errors.Join(writeNote(d, 1, body), d.Sync(NoteFile), d.SyncDir())
}

// HasJournal reports whether a disk that is not in use has one.
func HasJournal(d disk.Disk) bool {
	file, err := d.Open(JournalFile)
	return err == nil && file.Close() == nil
}
