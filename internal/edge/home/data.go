package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"meshlock/internal/edge/disk"
)

// handles keeps each folder that MakeData has returned open, by its device and inode.
// A write that hangs may outlast its role, and must not find another file under that number.
var handles sync.Map

// MakeData returns an agent's data folder, which it makes if need be.
//
// An agent may have to stay root in another user's directory. It then follows a link only to a folder
// of that user's, and goes by a handle, so that no link which is planted later leads it elsewhere.
func (d Dir) MakeData() (disk.Disk, error) {
	owner := d.ForeignOwner()
	if data, err := disk.MakeDir(d.Data()); err != nil || owner == nil {
		return data, err
	}
	data := guardedData{path: d.Data(), user: owner.user}
	folder, stat, err := data.openFolder()
	if err != nil {
		return nil, err
	}
	kept, known := handles.LoadOrStore([2]uint64{stat.Dev, stat.Ino}, folder)
	if known {
		folder.Close()
	}
	data.first = byHandle(kept.(*os.File))
	return data, nil
}

// byHandle names the calling thread's descriptor, since a disk.Detached gives its threads tables of their own.
func byHandle(folder *os.File) disk.Dir {
	return disk.Dir(fmt.Sprint("/proc/thread-self/fd/", folder.Fd()))
}

// guardedData looks its folder up for each call, since the volume may have been replaced.
type guardedData struct {
	path string
	user int
	// first serves while path is a link that must not be followed.
	first disk.Dir
}

func (g guardedData) openFolder() (folder *os.File, stat unix.Stat_t, err error) {
	folder, err = os.OpenFile(g.path, unix.O_PATH|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	linked := errors.Is(err, unix.ENOTDIR)
	if linked {
		folder, err = os.OpenFile(g.path, unix.O_PATH|unix.O_DIRECTORY, 0)
	}
	if err != nil {
		return nil, stat, err
	}
	if unix.Fstat(int(folder.Fd()), &stat) != nil || linked && int(stat.Uid) != g.user {
		folder.Close()
		return nil, stat, fmt.Errorf("%w: user %d can change the link %s, so the folder that it leads to must be that user's too", fs.ErrPermission, g.user, g.path)
	}
	return folder, stat, nil
}

func (g guardedData) do(call func(disk.Dir) error) error {
	folder, _, err := g.openFolder()
	if errors.Is(err, fs.ErrPermission) {
		return call(g.first)
	} else if err != nil {
		return err
	}
	defer folder.Close()
	return call(byHandle(folder))
}

func (g guardedData) Read(name string) (data []byte, err error) {
	err = g.do(func(d disk.Dir) error { data, err = d.Read(name); return err })
	return data, err
}

func (g guardedData) Open(name string) (file disk.File, err error) {
	err = g.do(func(d disk.Dir) error { file, err = d.Open(name); return err })
	return file, err
}

func (g guardedData) Write(name string, pieces ...[]byte) error {
	return g.do(func(d disk.Dir) error { return d.Write(name, pieces...) })
}

func (g guardedData) Append(name string, pieces ...[]byte) error {
	return g.do(func(d disk.Dir) error { return d.Append(name, pieces...) })
}

func (g guardedData) Overwrite(name string, pieces ...[]byte) error {
	return g.do(func(d disk.Dir) error { return d.Overwrite(name, pieces...) })
}

func (g guardedData) Sync(name string) error {
	return g.do(func(d disk.Dir) error { return d.Sync(name) })
}

func (g guardedData) Rename(from, to string) error {
	return g.do(func(d disk.Dir) error { return d.Rename(from, to) })
}

func (g guardedData) Remove(name string) error {
	return g.do(func(d disk.Dir) error { return d.Remove(name) })
}

func (g guardedData) SyncDir() error { return g.do(disk.Dir.SyncDir) }
