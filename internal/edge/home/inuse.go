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

// Holder returns the process that is seen to hold the directory's lock, or 0. It asks
// the kernel's list, since trying the lock could turn away one that is starting.
func (d Dir) Holder() (pid int) {
	if pids := d.holders(); len(pids) > 0 {
		return pids[0]
	}
	return 0
}

// HeldBy reports whether a process is seen to hold the directory's lock.
func (d Dir) HeldBy(pid int) bool { return slices.Contains(d.holders(), pid) }

func (d Dir) holders() []int {
	var file unix.Stat_t
	locks, err := os.ReadFile("/proc/locks")
	if err != nil || unix.Stat(d.LockPath(), &file) != nil {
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
