package home

import (
	"errors"
	"fmt"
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

func ownerOf(info fs.FileInfo) (user, group int) {
	stat := info.Sys().(*syscall.Stat_t)
	return int(stat.Uid), int(stat.Gid)
}

// openStore opens the store's folder. The directory's owner can point a link
// anywhere, so nobody else follows one to a folder that is not that user's too.
func (d Dir) openStore(caller int) (*os.Root, error) {
	store, err := os.OpenRoot(d.Data())
	if err != nil {
		return nil, err
	}
	home, homeErr := os.Stat(string(d))
	folder, folderErr := store.Stat(".")
	entry, entryErr := os.Lstat(d.Data())
	if err = errors.Join(homeErr, folderErr, entryErr); err == nil {
		user, _ := ownerOf(home)
		if other, _ := ownerOf(folder); user != caller && other != user && !os.SameFile(entry, folder) {
			err = fmt.Errorf("%s is a link to a folder of user %d, in a directory of user %d; if the store belongs there, give them one owner", d.Data(), other, user)
		}
	}
	if err != nil {
		store.Close()
		return nil, err
	}
	return store, nil
}

// refillStore is for a store that is a mount point or a link, and so must stay where it is.
func (d Dir) refillStore(fresh, aside string) error {
	store, err := d.openStore(os.Geteuid())
	if err != nil {
		return err
	}
	defer store.Close()
	if err := os.Mkdir(aside, 0o700); err != nil {
		return err
	}
	if err := d.within(aside, func(to *os.Root) error { return copyFiles(store, to) }); err != nil {
		os.RemoveAll(aside)
		return err
	}
	if err := disk.Dir(d).SyncDir(); err != nil {
		return err
	}
	if err := eachFile(store, store.Remove); err != nil {
		return err
	}
	return d.within(fresh, func(from *os.Root) error { return copyFiles(from, store) })
}

// within opens a folder that lies inside the directory, and follows no link out of that.
func (d Dir) within(path string, use func(*os.Root) error) error {
	name, err := filepath.Rel(string(d), path)
	if err != nil {
		return err
	}
	home, err := os.OpenRoot(string(d))
	if err != nil {
		return err
	}
	defer home.Close()
	folder, err := home.OpenRoot(name)
	if err != nil {
		return err
	}
	defer folder.Close()
	return use(folder)
}

func eachFile(folder *os.Root, do func(name string) error) error {
	entries, err := fs.ReadDir(folder.FS(), ".")
	for _, entry := range entries {
		if err == nil && entry.Type().IsRegular() {
			err = do(entry.Name())
		}
	}
	return err
}

// copyFiles gives root's copies to the folder's owner, since the service's chown follows no link.
func copyFiles(from, to *os.Root) error {
	folder, err := to.Open(".")
	if err != nil {
		return err
	}
	defer folder.Close()
	info, err := folder.Stat()
	if err != nil {
		return err
	}
	err = eachFile(from, func(name string) error {
		file, err := from.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		copied, err := to.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		if err = copying(file)(copied); err == nil && os.Geteuid() == 0 {
			err = copied.Chown(ownerOf(info))
		}
		if err = errors.Join(err, copied.Sync(), copied.Close()); err != nil {
			_ = to.Remove(name) // the first error says more
		}
		return err
	})
	return errors.Join(err, folder.Sync())
}

func copying(r io.Reader) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := io.Copy(w, r)
		return err
	}
}
