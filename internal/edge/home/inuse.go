package home

import (
	"fmt"
	"os"
	"regexp"
	"strconv"

	"golang.org/x/sys/unix"
)

// LockPath is the file that the directory's one process has locked.
func (d Dir) LockPath() string { return d.Path(lockFile) }

// Holder returns the process that is seen to hold the directory's lock, or 0. It asks
// the kernel's list, since trying the lock could turn away one that is starting.
func (d Dir) Holder() (pid int) {
	var file unix.Stat_t
	locks, err := os.ReadFile("/proc/locks")
	if err != nil || unix.Stat(d.LockPath(), &file) != nil {
		return 0
	}
	line := regexp.MustCompile(fmt.Sprintf(`: FLOCK +ADVISORY +WRITE +(\d+) %02x:%02x:%d `, unix.Major(file.Dev), unix.Minor(file.Dev), file.Ino))
	if found := line.FindSubmatch(locks); found != nil {
		pid, _ = strconv.Atoi(string(found[1])) // it is all digits
	}
	return pid
}
