package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// LockPath is the file that the directory's one process has locked.
func (d Dir) LockPath() string { return d.Path(lockFile) }

// Trying the directory's lock could turn away a process that is starting. So its holder also takes a
// shared record lock on the same file, which the kernel reports to others without their taking anything.

// A holder is a kind of process. Its record lock starts at that offset.
type holder int64

const (
	anyHolder holder = iota
	backupHolder
)

func showPresence(lock *os.File, as holder) {
	_ = unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: int64(as)}) // the kernel's list remains
}

func hidePresence(lock *os.File) {
	_ = unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}) // closing ends it too
}

// IsHeld reports whether a process holds the directory's lock. It falls back on the kernel's list for a user who may not
// open the lock's file, and for a process of 0.8.0. That list can skip a line if it changes while it is read.
func (d Dir) IsHeld() bool {
	_, present, _ := d.presence()
	return present || len(d.holders()) > 0
}

// ShowsHolder is IsHeld for callers that may ask again and again. Each read of the kernel's list stalls
// all file locks on the host, so it reads that only for a user who must, and overlooks a process of 0.8.0.
func (d Dir) ShowsHolder() bool {
	_, present, err := d.presence()
	return present || err != nil && len(d.holders()) > 0
}

// IsBackedUp reports whether a backup holds the directory's lock.
func (d Dir) IsBackedUp() bool {
	as, present, _ := d.presence()
	return present && as == backupHolder
}

func (d Dir) presence() (as holder, present bool, _ error) {
	file, err := os.OpenFile(d.LockPath(), os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return as, false, err
	}
	defer file.Close()
	conflict := unix.Flock_t{Type: unix.F_WRLCK}
	err = unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &conflict)
	return holder(conflict.Start), err == nil && conflict.Type != unix.F_UNLCK, err
}

// HeldBy reports whether a process is seen to hold the directory's lock.
func (d Dir) HeldBy(pid int) bool { return slices.Contains(d.holders(), pid) }

func (d Dir) holders() []int {
	var file unix.Stat_t
	if unix.Stat(d.LockPath(), &file) != nil {
		return nil
	}
	locks, err := os.ReadFile("/proc/locks")
	if err != nil {
		return nil
	}
	return holdersIn(string(locks), &file)
}

// holdersIn reads the kernel's list. That names the device of the whole file system, while
// on btrfs a file has its subvolume's. So a lock with only the right inode number needs a second look.
func holdersIn(locks string, file *unix.Stat_t) (pids []int) {
	device := fmt.Sprintf("%02x:%02x", unix.Major(file.Dev), unix.Minor(file.Dev))
	line := regexp.MustCompile(fmt.Sprintf(`: FLOCK +ADVISORY +WRITE +([1-9]\d*) (\w+:\w+):%d `, file.Ino))
	for _, found := range line.FindAllStringSubmatch(locks, -1) {
		pid, _ := strconv.Atoi(found[1]) // it is all digits
		if found[2] == device || hasOpen(pid, file) {
			pids = append(pids, pid)
		}
	}
	return pids
}

// hasOpen looks among a process's files. If this user may not, it believes only one of root's or of the file's owner.
func hasOpen(pid int, file *unix.Stat_t) bool {
	var other unix.Stat_t
	process := fmt.Sprint("/proc/", pid)
	handles, err := os.ReadDir(process + "/fd")
	for _, handle := range handles {
		if err = unix.Stat(process+"/fd/"+handle.Name(), &other); err == nil && other.Dev == file.Dev && other.Ino == file.Ino {
			return true
		}
	}
	return errors.Is(err, fs.ErrPermission) && unix.Stat(process, &other) == nil && (other.Uid == 0 || other.Uid == file.Uid)
}
