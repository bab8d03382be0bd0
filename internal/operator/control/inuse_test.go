package control

import (
	"context"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/edge/home"
)

func TestAProcessWithoutASocketIsNotSaidToBeAbsent(t *testing.T) {
	dir := t.TempDir()
	unlock, err := home.Dir(dir).Lock()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Dial(dir).Status(t.Context()); !Is(err, Unavailable) || !strings.Contains(err.Error(), "process holds") {
		t.Errorf("while the lock is held: %v", err)
	}
	unlock()
	if _, err := Dial(dir).Status(t.Context()); !Is(err, Unavailable) || !strings.Contains(err.Error(), "no meshlock process is running") {
		t.Errorf("once it is free: %v", err)
	}
}

func TestACallEndsWithItsContextThoughTheListOfLocksIsSlow(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	client := Dial(t.TempDir())
	client.isHeld = func() bool {
		cancel()
		select {
		case <-t.Context().Done():
		case <-time.After(10 * time.Second):
		}
		return false
	}
	if _, err := client.Status(ctx); !Is(err, Unavailable) || !strings.Contains(err.Error(), "no meshlock process takes commands") {
		t.Errorf("it waited for the list, or guessed: %v", err)
	}
}

// Only that list shows a bare flock. Reading it at each poll of a stopped node would stall all file locks on the host.
func TestACallToAStoppedNodeDoesNotReadTheKernelsListOfLocks(t *testing.T) {
	dir := t.TempDir()
	lock, err := os.Create(home.Dir(dir).LockPath())
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		t.Fatal(err)
	}
	if _, err := Dial(dir).Status(t.Context()); !Is(err, Unavailable) || !strings.Contains(err.Error(), "no meshlock process is running") {
		t.Errorf("it has read the list: %v", err)
	}
}
