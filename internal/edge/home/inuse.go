package home

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// InUse reports whether a process is seen to hold the directory's lock. It asks
// the kernel's list, since trying the lock could turn away one that is starting.
func (d Dir) InUse() bool {
	var file unix.Stat_t
	locks, err := os.ReadFile("/proc/locks")
	return err == nil && unix.Stat(d.Path(lockFile), &file) == nil &&
		strings.Contains(string(locks), fmt.Sprintf(" %02x:%02x:%d ", unix.Major(file.Dev), unix.Minor(file.Dev), file.Ino))
}
