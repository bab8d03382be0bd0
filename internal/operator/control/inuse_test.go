package control

import (
	"context"
	"strings"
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
