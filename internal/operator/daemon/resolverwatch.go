package daemon

import (
	"context"
	"os"

	"golang.org/x/sys/unix"
)

// A resolverWatch tells when one of resolverFiles has been written or replaced. One that the kernel refuses tells nothing.
type resolverWatch struct {
	file    *os.File
	changed chan struct{}
}

func watchResolvers(ctx context.Context) *resolverWatch {
	w := &resolverWatch{changed: make(chan struct{}, 1)}
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return w
	}
	w.file = os.NewFile(uintptr(fd), "inotify")
	context.AfterFunc(ctx, func() { w.file.Close() })
	go func() {
		for events := make([]byte, 4096); ; nudge(w.changed) {
			if _, err := w.file.Read(events); err != nil {
				return
			}
		}
	}()
	return w
}

// renew watches the files that have those names now.
func (w *resolverWatch) renew() {
	if conn, err := w.file.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { // it fails once closed
			for _, path := range resolverFiles {
				_, _ = unix.InotifyAddWatch(int(fd), path, unix.IN_CLOSE_WRITE|unix.IN_ATTRIB|unix.IN_MOVE_SELF) // either may be absent
			}
		})
	}
}

// nudge leaves a value in a channel, unless one is there.
func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
