package control

import (
	"strings"
	"testing"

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
