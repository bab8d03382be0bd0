// Package turn has test packages take turns on the host.
//
// `go test` runs packages side by side, and simulations use every core that they can get. They would starve
// the tests that hold real processes and sockets to limits in real time. So the host has a seat for each eight
// cores, which is a locked file. A package's TestMain waits for its seats, and keeps them until the process ends.
package turn

import (
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	coresPerSeat = 8
	// heldVariable tells a test program that another has started that it runs in its parent's turn.
	heldVariable = "TEST_HAS_TURN"
)

// Take waits for any one seat. It is for a package with limits in real time.
func Take() {
	for all := seats(); len(all) > 0; time.Sleep(100 * time.Millisecond) {
		for _, seat := range all {
			if lock(seat, unix.LOCK_EX|unix.LOCK_NB) {
				return
			}
		}
	}
}

// TakeAll waits for the whole host.
func TakeAll() { lockAll(unix.LOCK_EX) }

// Share waits for the whole host, and shares it with other packages that need only processor time.
func Share() { lockAll(unix.LOCK_SH) }

func lockAll(how int) {
	for _, seat := range seats() { // always in the same order, so that no two wait for each other
		lock(seat, how)
	}
}

// seats opens the files for good. It returns none if the process has its turn already.
func seats() (files []int) {
	if os.Getenv(heldVariable) != "" {
		return nil
	}
	must(os.Setenv(heldVariable, "yes"))
	for seat := range max(1, runtime.NumCPU()/coresPerSeat) {
		path := filepath.Join(os.TempDir(), fmt.Sprintf("meshlock-tests-%d-%d.lock", os.Getuid(), seat))
		file, err := unix.Open(path, unix.O_RDONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
		must(err)
		files = append(files, file)
	}
	return files
}

// lock reports false if it would have to wait, and was told not to.
func lock(file, how int) bool {
	err := unix.Flock(file, how)
	for errors.Is(err, unix.EINTR) {
		err = unix.Flock(file, how)
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		return false
	}
	must(err)
	return true
}

func must(err error) {
	if err != nil {
		log.Fatalln("waiting for a turn on the host:", err)
	}
}
