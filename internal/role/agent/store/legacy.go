package store

import (
	"errors"
	"io/fs"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/migrate/agentstore"
)

// Journalled is the mark, kept with the keys, of a disk that has had a journal and has no older file left. The mark tells
// a lost file from one that was never made. Up to 0.6.0 it was 0 without a file of denials, and otherwise 1 or their digest.
const Journalled = 2

// Files lists all that a Chain or a Journal may have on a disk.
func Files() []string {
	return append([]string{HeadsFile, HeightFile, JournalFile, NoteFile, ReserveFile}, agentstore.Names()...)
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

// Legacy is the files of 0.5.0 and 0.6.0, which the journal replaces, and their removal.
type Legacy struct {
	files   *agentstore.Files
	removal *File
	begun   bool
}

func openLegacy(w *Writer, network trust.Hash, mark uint64) (l *Legacy, err error) {
	l = &Legacy{files: new(agentstore.Files)}
	l.removal = w.Add(func() Write { return Write{Do: func(d disk.Disk) error { return Remove(d, agentstore.Names()...) }} })
	if mark != Journalled {
		l.files, err = agentstore.Read(w.disk, network, mark)
	}
	return l, err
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
func (l *Legacy) HasNotices() bool { return len(l.files.Notices) > 0 }

// Noticed returns the denials that those amount to at a head, and has them kept.
func (j *Journal) Noticed(head *trust.Sight) []trust.Denial {
	denials := j.legacy.files.Notices.Denials(head)
	j.inherit(denials)
	return denials
}

func (j *Journal) inherit(denials []trust.Denial) {
	for _, d := range denials {
		if j.byKey[d.ID()] == nil {
			j.keep(&entry{kind: entryDenial, denial: d}, forever, nil).legacy = true
		}
	}
}
