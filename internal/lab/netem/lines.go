package netem

import (
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ShareLines makes the processes of one host queue on the same lines, through a file that each of them maps.
// A depot downloads through a single machine, which must be able to use the whole line. It is called before any socket is opened.
func (s *Site) ShareLines(path string) error {
	if s.config.Network == nil {
		return nil
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	lanes := 2 * len(s.depots)
	size := lanes * int(unsafe.Sizeof(atomic.Int64{}))
	if err := file.Truncate(int64(size)); err != nil {
		return err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	words := unsafe.Slice((*atomic.Int64)(unsafe.Pointer(&memory[0])), lanes)
	for i, d := range s.depots {
		d.up.shared, d.down.shared = &words[2*i], &words[2*i+1]
	}
	return nil
}

// hostStart is when the monotonic clock, which all processes of a host share, read zero.
var hostStart = func() time.Time {
	var clock unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &clock) // every system has that clock
	return time.Now().Add(-time.Duration(clock.Nano()))
}()

func hostTime(t time.Time) time.Duration { return t.Sub(hostStart) }
