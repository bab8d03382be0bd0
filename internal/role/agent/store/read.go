package store

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"meshlock/internal/edge/disk"
)

// readOrLose reads a file that the network can supply again. One with a bad sector comes back empty, which is damage
// like any other. A disk that fails as a whole, or only once, must not cost the file. So the read is tried
// again after one of the file's witness, which says how much is lost, and that one must work.
func readOrLose(d disk.Disk, name, witness string) ([]byte, error) {
	data, err := d.Read(name)
	if !badSector(err) {
		return data, err
	}
	if _, err := d.Read(witness); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if data, err = d.Read(name); badSector(err) {
		return nil, nil
	}
	return data, err
}

// badSector also knows the errors of file systems that keep checksums.
func badSector(err error) bool {
	return slices.ContainsFunc([]error{syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN}, func(cause error) bool { return errors.Is(err, cause) })
}
