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
	case info.Mode()&fs.ModeSymlink != 0 && !dangles(d.Data()):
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

// dangles reports whether a link leads nowhere, as when its volume is lost.
func dangles(link string) bool {
	_, err := os.Stat(link)
	return errors.Is(err, fs.ErrNotExist)
}

func isLink(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode()&fs.ModeSymlink != 0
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
	if err := eachFile(d.Data(), disk.Dir(d.Data()).Remove); err != nil {
		return err
	}
	return copyFiles(fresh, d.Data())
}

func eachFile(folder string, do func(name string) error) error {
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		if err == nil && entry.Type().IsRegular() {
			err = do(entry.Name())
		}
	}
	return err
}

// copyFiles gives root's copies to the folder's owner, since the service's chown follows no link.
func copyFiles(from, to string) error {
	folder, err := os.Stat(to)
	if err != nil {
		return err
	}
	owner := folder.Sys().(*syscall.Stat_t)
	return eachFile(from, func(name string) error {
		file, err := os.Open(filepath.Join(from, name))
		if err != nil {
			return err
		}
		defer file.Close()
		copied := filepath.Join(to, name)
		if err := create(copied, 0o600, copying(file)); err != nil || os.Geteuid() != 0 {
			return err
		}
		return os.Lchown(copied, int(owner.Uid), int(owner.Gid))
	})
}

func copying(r io.Reader) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := io.Copy(w, r)
		return err
	}
}
