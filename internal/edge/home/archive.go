package home

import (
	"archive/tar"
	"cmp"
	"compress/gzip"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"meshlock/internal/edge/disk"
)

// A backup is a gzipped tar file with the layout of a directory. The checksum
// of gzip catches one that is cut short or damaged. It is not compressed, which would
// save 2% of a store and take most of the time.

// Archive writes a backup to a new file, which gets its name only once it is whole. The files
// of the store are those of store, which is a snapshot or, while nothing runs here, the directory itself.
// The new file is the caller's, and the directory is read with its owner's rights.
func (d Dir) Archive(path string, store Dir, files []string, withKeys bool) error {
	return Publish(path, 0o600, func(file io.Writer) error {
		return d.AsOwner(func() error { return d.packAll(file, store, files, withKeys) })
	})
}

func (d Dir) packAll(file io.Writer, store Dir, files []string, withKeys bool) error {
	names := []string{configFile, cardFile}
	optional := []string{genesisFile, permitsFile}
	if withKeys {
		names, optional = append(names, filepath.Base(d.KeysPath())), append(optional, keySumFile)
	}
	names = append(names, slices.DeleteFunc(optional, func(name string) bool { return !exists(d.Path(name)) })...)
	packed, _ := gzip.NewWriterLevel(file, gzip.NoCompression) // fails only for a bad level
	w := tar.NewWriter(packed)
	for _, name := range names {
		if err := d.pack(w, name); err != nil {
			return err
		}
	}
	for _, name := range files {
		if err := store.pack(w, dataFolder+"/"+name); err != nil {
			return err
		}
	}
	return errors.Join(w.Close(), packed.Close())
}

// Publish durably creates a file that takes long to fill. What a killed process leaves is hidden, and the next try removes it.
func Publish(path string, mode os.FileMode, fill func(io.Writer) error) error {
	folder, prefix := filepath.Dir(path), "."+filepath.Base(path)+".partial-"
	taken := &fs.PathError{Op: "open", Path: path, Err: syscall.EEXIST}
	if sweep(folder, prefix); exists(path) {
		return taken
	}
	file, err := os.OpenFile(filepath.Join(folder, prefix+rand.Text()[:10]), os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer release(file)
	_ = unix.Flock(int(file.Fd()), unix.LOCK_EX) // without it, another try could only make this one fail
	if err := cmp.Or(fill(file), file.Sync()); err != nil {
		return err
	} else if exists(path) {
		return taken
	} else if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return disk.Dir(folder).SyncDir()
}

func (d Dir) pack(w *tar.Writer, name string) error {
	file, err := os.Open(d.Path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := w.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: info.Size(), ModTime: info.ModTime()}); err != nil {
		return err
	}
	_, err = io.CopyN(w, file, info.Size())
	return err
}

// HasKeys reports whether the directory holds private keys.
func (d Dir) HasKeys() bool { return exists(d.KeysPath()) }

// HasPermits reports whether the directory holds a file of permits.
func (d Dir) HasPermits() bool { return exists(d.Permits()) }
