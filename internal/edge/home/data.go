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
func (d Dir) MakeData() (disk.Dir, error) {
	owner := d.ForeignOwner()
	if data, err := disk.MakeDir(d.Data()); err != nil || owner == nil {
		return data, err
	}
	folder, err := os.OpenFile(d.Data(), unix.O_PATH|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	linked := errors.Is(err, unix.ENOTDIR)
	if linked {
		folder, err = os.OpenFile(d.Data(), unix.O_PATH|unix.O_DIRECTORY, 0)
	}
	if err != nil {
		return "", err
	}
	var stat unix.Stat_t
	if unix.Fstat(int(folder.Fd()), &stat) != nil || linked && int(stat.Uid) != owner.user {
		folder.Close()
		return "", fmt.Errorf("%w: user %d can change the link %s, so the folder that it leads to must be that user's too", fs.ErrPermission, owner.user, d.Data())
	}
	kept, known := handles.LoadOrStore([2]uint64{stat.Dev, stat.Ino}, folder)
	if known {
		folder.Close()
	}
	return disk.Dir(fmt.Sprint("/proc/self/fd/", kept.(*os.File).Fd())), nil
}
