package home

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"meshlock/internal/edge/disk"
)

// replaceStore moves the store, if there is one, to a new folder, and another takes its place.
// An interruption leaves the old store whole in one place or the other.
func (d Dir) replaceStore(fresh, aside string) error {
	info, err := os.Lstat(d.Data())
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case info.Mode()&fs.ModeSymlink != 0:
		return d.refillStore(fresh, aside)
	default:
		if err := os.Rename(d.Data(), aside); errors.Is(err, syscall.EBUSY) {
			return d.refillStore(fresh, aside)
		} else if err != nil {
			return err
		}
	}
	if err := os.Rename(fresh, d.Data()); err != nil {
		return err
	}
	return disk.Dir(d).SyncDir()
}

// refillStore is for a store that is a mount point or a link, and so must stay where it is.
func (d Dir) refillStore(fresh, aside string) error {
	if err := os.Mkdir(aside, 0o700); err != nil {
		return err
	}
	if err := copyFiles(d.Data(), aside); err != nil {
		os.RemoveAll(aside)
		return err
	}
	if err := disk.Dir(d).SyncDir(); err != nil {
		return err
	}
	if err := eachFile(d.Data(), os.Remove); err != nil {
		return err
	}
	return copyFiles(fresh, d.Data())
}

func eachFile(folder string, do func(path string) error) error {
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		if err == nil && entry.Type().IsRegular() {
			err = do(filepath.Join(folder, entry.Name()))
		}
	}
	return err
}

func copyFiles(from, to string) error {
	return eachFile(from, func(path string) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return create(filepath.Join(to, filepath.Base(path)), 0o600, copying(file))
	})
}

func copying(r io.Reader) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := io.Copy(w, r)
		return err
	}
}
