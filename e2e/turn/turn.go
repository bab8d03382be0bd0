// Package turn has test packages take turns on the host.
//
// `go test` runs packages side by side, and simulations use every core that they can get. They would starve
// the tests that hold real processes and sockets to limits in real time. So the TestMain of a package with
// such limits calls Take, and that of a package which only needs processor time calls Share.
package turn

import (
	"errors"
	"log"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// Share waits until no package has the host to itself, and keeps it so until the process ends.
func Share() { await(unix.LOCK_SH) }

// Take waits until no other package has a turn, and keeps them waiting until the process ends.
func Take() { await(unix.LOCK_EX) }

// heldVariable tells a test program that another has started that it runs in its parent's turn.
const heldVariable = "TEST_HAS_TURN"

func await(how int) {
	if os.Getenv(heldVariable) != "" {
		return
	}
	if err := errors.Join(lock(how), os.Setenv(heldVariable, "yes")); err != nil {
		log.Fatalln("waiting for a turn on the host:", err)
	}
}

// lock leaves its file open, and so locked, for the life of the process.
func lock(how int) error {
	path := filepath.Join(os.TempDir(), "meshlock-tests-"+strconv.Itoa(os.Getuid())+".lock")
	file, err := unix.Open(path, unix.O_RDONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Flock(file, how)
	}
	return err
}
