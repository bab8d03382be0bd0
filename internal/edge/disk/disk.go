// Package disk is the edge between a machine and its files: one flat
// directory, and only the calls whose order decides what survives a power cut.
//
// Nothing is durable until it is synced. Sync covers a file's contents, and
// SyncDir covers which names exist. What a failed sync should have covered stays
// readable, and no later sync covers it until it is written again. [Dir] is a real
// directory. Package disktest has a disk that keeps exactly those guarantees, and can fail on demand.
package disk

import "fmt"

// A Disk is a directory of files. A missing file is [io/fs.ErrNotExist].
// A call that fails may have taken effect, in whole or in part.
//
// Contents are passed in pieces, which are simply joined. Test disks store
// equal pieces once, so split data where its copies are likely to be equal.
type Disk interface {
	Read(name string) ([]byte, error)
	// Write creates a file that only its owner can read, or empties it, and
	// fills it.
	Write(name string, pieces ...[]byte) error
	// Append adds to a file that exists.
	Append(name string, pieces ...[]byte) error
	// Overwrite replaces the start of a file in place, and creates it if need be.
	// Unlike Write, it does not make a file system allocate or flush each time.
	Overwrite(name string, pieces ...[]byte) error
	Sync(name string) error
	// Rename replaces to in one step.
	Rename(from, to string) error
	Remove(name string) error
	SyncDir() error
	// Open holds a file that exists. Nothing may rename or remove it meanwhile.
	Open(name string) (File, error)
}

// A File is held open, to be written in place. Within what has been written
// and synced before, that needs no room, and its Sync waits for no other file.
type File interface {
	WriteAt(offset int, pieces ...[]byte) error
	// Sync covers the contents and the length, and leaves out the file's times.
	Sync() error
	Close() error
}

// Put durably writes to an open file.
func Put(f File, offset int, pieces ...[]byte) error {
	if err := f.WriteAt(offset, pieces...); err != nil {
		return err
	}
	return f.Sync()
}

// Replace durably sets a file's contents. After a crash or an error the file
// holds all of the old contents or all of the new.
func Replace(d Disk, name string, pieces ...[]byte) error {
	draft := name + ".new"
	err := d.Write(draft, pieces...)
	if err == nil {
		err = d.Sync(draft)
	}
	if err == nil {
		err = d.Rename(draft, name)
	}
	if err != nil {
		_ = d.Remove(draft) // only frees space; the next Write empties it anyway
		return fmt.Errorf("writing %s: %w", name, err)
	}
	if err := d.SyncDir(); err != nil {
		return fmt.Errorf("writing %s: %w", name, err)
	}
	return nil
}
