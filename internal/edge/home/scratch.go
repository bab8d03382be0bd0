package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// Whoever uses a temporary file or folder holds a lock on it. One that nobody holds was left by a process that died.

const scratchPrefix = "scratch-"

// ErrSwept means that a scratch folder was taken for abandoned before it could be held.
var ErrSwept = errors.New("the scratch folder has been removed")

// A Scratch is a private folder that no other process removes while it is held.
type Scratch struct {
	Dir
	lock *os.File
}

// NewScratch makes one in the directory.
func (d Dir) NewScratch() (*Scratch, error) {
	d.clearScratch()
	for {
		path, err := os.MkdirTemp(string(d), scratchPrefix)
		if err != nil {
			return nil, err
		}
		if scratch, err := d.HoldScratch(filepath.Base(path)); !errors.Is(err, ErrSwept) {
			return scratch, err
		}
	}
}

// HoldScratch takes over one that another process has let go. It is whole, or else the error is ErrSwept.
func (d Dir) HoldScratch(name string) (*Scratch, error) {
	if !strings.HasPrefix(name, scratchPrefix) || name != filepath.Base(name) {
		return nil, fmt.Errorf("%q is not the name of a scratch folder", name)
	}
	lock, err := hold(d.Path(name))
	if err != nil {
		return nil, err
	}
	return &Scratch{Dir(d.Path(name)), lock}, nil
}

// Release lets go of the folder, and returns its name.
func (s *Scratch) Release() string {
	release(s.lock)
	return filepath.Base(string(s.Dir))
}

// Remove deletes the folder, if it is still there.
func (s *Scratch) Remove() {
	os.RemoveAll(string(s.Dir))
	s.Release()
}

func hold(path string) (*os.File, error) {
	const flags = unix.O_NOFOLLOW | unix.O_NONBLOCK
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0) // NFS locks a file exclusively only if it is open for writing
	if errors.Is(err, unix.EISDIR) {
		file, err = os.OpenFile(path, os.O_RDONLY|flags, 0)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrSwept
	} else if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) || err == nil && !exists(path) {
		err = ErrSwept
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func release(lock *os.File) {
	// Closing alone would leave the lock with any child that is between fork and exec.
	_ = unix.Flock(int(lock.Fd()), unix.LOCK_UN)
	lock.Close()
}

// sweep removes what nobody holds among the names with a prefix. It ignores errors, since they only take up space.
func sweep(folder, prefix string) {
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), prefix) {
			continue
		}
		path := filepath.Join(folder, entry.Name())
		if lock, err := hold(path); err == nil {
			if os.Rename(path, path+"~") == nil { // so that nobody holds half of it, should this process die
				os.RemoveAll(path + "~")
			}
			release(lock)
		}
	}
}

// clearScratch removes the folders that an interrupted backup or restore left.
func (d Dir) clearScratch() {
	if exists(d.Path(configFile)) {
		sweep(string(d), scratchPrefix)
	}
}
