package home

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheHolderIsFoundThoughTheKernelListsAnotherDevice(t *testing.T) {
	dir := Dir(t.TempDir())
	unlock, err := dir.Lock()
	var file unix.Stat_t
	if err != nil || unix.Stat(dir.LockPath(), &file) != nil {
		t.Fatal(err)
	}
	locks := fmt.Sprintf("1: FLOCK  ADVISORY  WRITE %d fff:fffff:%d 0 EOF\n", os.Getpid(), file.Ino)
	if got := holdersIn(locks, &file); len(got) != 1 || got[0] != os.Getpid() {
		t.Errorf("the holders are %v", got)
	}
	unlock()
	if got := holdersIn(locks, &file); len(got) != 0 {
		t.Errorf("a lock on another file with that number makes holders of %v", got)
	}
}

func TestAHeldDirectoryIsSeenWithoutTheKernelsListOfLocks(t *testing.T) {
	dir := Dir(t.TempDir())
	for range 2 { // asking leaves nothing in the next holder's way
		unlock, err := dir.Lock()
		if err != nil {
			t.Fatal(err)
		}
		if _, err := dir.Lock(); err == nil || !showsPresence(dir) || !showsPresence(dir) {
			t.Errorf("the holder does not show, after a second process's try gave %v", err)
		}
		unlock()
		if dir.IsHeld() {
			t.Error("it is still called held")
		}
	}
}

func showsPresence(dir Dir) bool {
	_, present, _ := dir.presence()
	return present
}
