package home

import (
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestASandboxsCopyOfAMountIsStaleOnceItsDiskIsMended(t *testing.T) {
	host, sandbox := t.TempDir(), t.TempDir()
	runtime.LockOSThread() // for good, so the thread ends with the test
	if unix.Unshare(unix.CLONE_NEWNS) != nil {
		t.Skip("this needs root")
	}
	shell := func(script string) {
		t.Helper()
		if said, err := exec.Command("sh", "-ec", script, "sh", host, sandbox).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
	}
	shell(`mount --make-rprivate /; mount -t tmpfs none "$1"; mount --make-shared "$1"; mount -o remount,ro "$1"; mount --bind "$1" "$2"; mount --make-slave "$2"`)
	defer shell(`umount "$2" "$1"`)
	copies := Dir(sandbox).ReadOnlyCopies()
	if len(Dir(host).ReadOnlyCopies()) > 0 || copies.Stale() {
		t.Error("a role would end for nothing")
	}
	shell(`mount -o remount,rw "$1"`)
	if !copies.Stale() {
		t.Error("the repair is not seen")
	}
	if Dir(sandbox).ReadOnlyCopies().Stale() {
		t.Error("a role in a sandbox that is read-only on purpose would end again and again")
	}
}
