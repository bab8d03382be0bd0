package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/migrate/notices"
)

// Journalled is the mark, kept with the keys, of a disk that has had a journal and has no older file left. The mark tells
// a lost file from one that was never made. Up to 0.6.0 it was 0 without a file of denials, and otherwise 1 or their digest.
const Journalled = 2

const frontFile = "front"

var legacyFiles = []string{"denials", "denials-copy", "notices", "notices-copy", "reserve-0", "reserve-1", frontFile, "fill"}

// Files lists all that a Chain or a Journal may have on a disk.
func Files() []string {
	return append([]string{HeadsFile, HeightFile, JournalFile, NoteFile, ReserveFile}, legacyFiles...)
}

// Remove durably removes those of some files that are there.
func Remove(d disk.Disk, names ...string) error {
	for _, name := range names {
		if err := d.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return d.SyncDir()
}

// Legacy is the files of 0.5.0 and 0.6.0 that the journal replaces. Their contents never change, and they are read
// at each start until they are removed, so neither a power cut nor a full disk can leave a store half converted.
type Legacy struct {
	notices notices.List
	removal *File
	begun   bool

	denials  []*trust.Denial
	excluded exclusions
	// durable says that the files of denials and notices are.
	durable bool
	// spare is a reserve that holds nothing that is needed.
	spare  string
	damage error
}

func openLegacy(w *Writer, network trust.Hash, mark uint64) (*Legacy, error) {
	l := &Legacy{removal: w.Add(func() Write { return Write{Do: func(d disk.Disk) error { return Remove(d, legacyFiles...) }} })}
	if mark == Journalled {
		return l, nil
	}
	files := map[string][]byte{}
	for _, name := range legacyFiles[:6] {
		if data, err := w.disk.Read(name); err == nil {
			files[name] = data
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	l.readReserves(files, network)
	l.readDenials(files["denials-copy"], network)
	whole := l.readDenials(files["denials"], network)
	noticed := decodeValue(files["notices"], &l.notices, new(uint64)) == nil
	if of := new(uint64); !noticed && (decodeValue(files["notices-copy"], &l.notices, of) != nil || *of != binary.BigEndian.Uint64(network[:])) {
		l.notices = nil
	}
	l.durable = len(l.notices) == 0 || w.disk.SyncDir() == nil
	for _, name := range legacyFiles[:2] {
		if data := files[name]; len(data) > 0 && scanRecords(data).confirm(w.disk, name, data, false) != nil {
			l.durable = false
		}
	}
	_, logged := files["denials"]
	_, listed := files["notices"]
	switch {
	case logged && whole, !logged && noticed:
	case logged, listed:
		l.damage = fmt.Errorf("the file of denials is %w: a checksum does not match", ErrDamaged)
	case mark != 0 || len(l.denials)+len(l.notices) > 0:
		l.damage = errors.New("the file of denials is missing")
	}
	return l, nil
}

// Remove has the files removed, and reports whether they are gone.
func (l *Legacy) Remove() bool {
	if !l.begun {
		l.begun = true
		l.removal.Save()
	}
	return !l.removal.Unsaved()
}

// HasNotices reports whether 0.5.0 left any.
func (l *Legacy) HasNotices() bool { return len(l.notices) > 0 }

// Noticed returns the denials that those amount to at a head, and has them kept.
func (j *Journal) Noticed(head *trust.Sight) []*trust.Denial {
	denials := j.legacy.notices.Denials(head)
	j.inherit(denials)
	return denials
}

func (j *Journal) inherit(denials []*trust.Denial) {
	for _, d := range denials {
		if j.byKey[d.ID()] == nil {
			j.keep(&entry{kind: entryDenial, denial: *d}, forever, nil).legacy = true
		}
	}
}

// readDenials takes what it can of a file of numbered records, and reports whether that is all.
func (l *Legacy) readDenials(data []byte, network trust.Hash) (whole bool) {
	found, count := scanRecords(data), uint64(0)
	for _, r := range found.records {
		var denials []trust.Denial
		var of [8]byte
		if r.height != count+1 || codec.Decode(bytes.Clone(r.body), codec.Func(func(c *codec.Coder) {
			c.Fixed(of[:])
			codec.List(c, &denials, 1<<20)
		})) != nil {
			break
		} else if of != [8]byte(network[:]) {
			return true
		}
		for i := range denials {
			l.denials = append(l.denials, &denials[i])
		}
		count++
	}
	return count > 0 && count >= found.reached
}

// readReserves takes the newer of the two, which were written in turn.
func (l *Legacy) readReserves(files map[string][]byte, network trust.Hash) {
	names, newer := []string{"reserve-0", "reserve-1"}, ""
	for _, name := range names {
		var e exclusions
		var of trust.Hash
		r := unframe(files[name])
		if r.kind == kindExclusions && codec.Decode(r.body, codec.Func(func(c *codec.Coder) {
			of.Code(c)
			e.codeWhole(c)
		})) == nil && of == network && e.from >= l.excluded.from && e.to >= l.excluded.to {
			l.excluded, newer = e, name
		}
	}
	if i := slices.IndexFunc(names, func(name string) bool { return name != newer && len(files[name]) == 2*leastRoom }); i >= 0 {
		l.spare = names[i]
	}
}

// loadFront takes the head without a roster that 0.6.0 stored, and noted in HeightFile, as evidence.
// It passes over a file that is damaged. The note then tells that something was lost.
func (h *Heads) loadFront(v *trust.Verifier) error {
	data, err := h.disk.Read(frontFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var e trust.Evidence
	if r := unframe(data); r.kind == kindFront && codec.Decode(r.body, &e) == nil {
		h.front = evidence{e}.over(v, h.front)
		h.legacyHeight = h.front.Height()
	}
	return nil
}
