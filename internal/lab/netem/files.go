package netem

import (
	"math"
	"net"
	"sync/atomic"
	"syscall"
)

// No layout can foresee where a fleet in trouble will crowd. So streams may not take the last twentieth
// of a process's open files, which stay free for disks and the record, nor those that machines will need to boot.
var (
	lastStreamFile        = int64(MostFiles() / 20 * 19)
	unpowered, turnedAway atomic.Int64
)

// filesToBoot are a machine's listener, its socket for probes, WireGuard's and its journal.
const filesToBoot = 4

// MostFiles is how many files this process may have open.
func MostFiles() int {
	files := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // else the guess stands
	return int(min(files.Cur, math.MaxInt32))
}

// TurnedAway counts the streams that this process has closed for want of open files.
func TurnedAway() int { return int(turnedAway.Load()) }

// turnAway closes a new stream if it took one of those last files. The kernel gives out the lowest free number.
func turnAway(conn net.Conn) (closed bool) {
	last := lastStreamFile - filesToBoot*unpowered.Load()
	if raw, err := conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(file uintptr) { closed = int64(file) > last }) // a broken stream fails its next use
	}
	if closed {
		turnedAway.Add(1)
		conn.Close()
	}
	return closed
}
