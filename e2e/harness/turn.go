package harness

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// `go test` runs packages side by side. On a small host, floods that are meant to
// use every core would starve another package's networks, which run in real time.

// ShareHost waits until no package has the host to itself, and keeps it so until the process ends.
func ShareHost() error { return lockHost(unix.LOCK_SH) }

// TakeHost waits until no other package runs networks, and keeps them waiting until the process ends.
func TakeHost() error { return lockHost(unix.LOCK_EX) }

// hostLock stays open, and so locked, for the life of the process.
var hostLock *os.File

func lockHost(how int) (err error) {
	if hostLock != nil {
		return nil
	}
	path := filepath.Join(os.TempDir(), "meshlock-tests-"+strconv.Itoa(os.Getuid())+".lock")
	if hostLock, err = os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600); err != nil {
		return err
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Flock(int(hostLock.Fd()), how)
	}
	return err
}
