package kv

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// probeEvery is how often a Patient looks whether its disk takes writes again.
	probeEvery = time.Second
	// probeBytes is the room that it wants, beside that for the tables which opening makes of the logs.
	probeBytes = 1 << 20
	probeName  = "probe"
)

// OpenToRead opens the store in dir without changing a file. Write to it through a Patient.
func OpenToRead(files vfs.FS, dir string) (*Disk, error) {
	names, strays, err := listStrays(files, dir)
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(strays, name) })
	d, _, err := open(still{files, names}, dir, true)
	return d, err
}

// A Patient is a store on a disk that takes no writes. It makes that look like a disk that
// hangs, so that its owner goes on with all that waits for none, and confirms nothing.
type Patient struct {
	*Disk
	Files vfs.FS
	Dir   string
	// Fault is why the store could not be opened to write.
	Fault error
	// Ended reports whether the owner has stopped.
	Ended func() bool
}

// Write writes nothing. It returns the Fault once the store is worth opening again, or its owner has stopped.
func (p *Patient) Write(*Batch) error {
	const step = probeEvery / 20
	for waited := step; !p.Ended(); waited += step {
		if time.Sleep(step); waited%probeEvery == 0 && Probe(p.Files, p.Dir) == nil {
			break
		}
	}
	return p.Fault
}

// Probe says why the store in dir could not be written to now, if so.
func Probe(files vfs.FS, dir string) error {
	names, err := files.List(dir)
	size := int64(probeBytes)
	for _, name := range names {
		if info, err := files.Stat(files.PathJoin(dir, name)); err == nil && strings.HasSuffix(name, ".log") {
			size += info.Size()
		}
	}
	path := files.PathJoin(dir, probeName)
	file, createErr := files.Create(path, vfs.WriteCategoryUnspecified)
	if createErr != nil {
		return createErr
	}
	for block := make([]byte, 64<<10); size > 0 && err == nil; size -= int64(len(block)) {
		_, err = file.Write(block)
	}
	return errors.Join(err, file.Sync(), file.Close(), files.Remove(path))
}
