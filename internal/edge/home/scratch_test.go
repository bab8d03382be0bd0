package home

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAPartialFileIsLockedThroughAHandleThatNFSAccepts(t *testing.T) {
	path := Dir(t.TempDir()).Path(".backup.partial-1")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	lock, err := hold(path)
	if err != nil {
		t.Fatal(err)
	}
	defer release(lock)
	if flags, err := unix.FcntlInt(lock.Fd(), unix.F_GETFL, 0); err != nil || flags&unix.O_ACCMODE == unix.O_RDONLY {
		t.Errorf("the flags are %#x, %v", flags, err)
	}
}

func TestOnlyAScratchFolderCanBeTakenOverAndRemoved(t *testing.T) {
	dir := Dir(t.TempDir())
	if err := os.Mkdir(dir.Data(), 0o700); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"..", ".", "", "data", "scratch-1/../data"} {
		if _, err := dir.HoldScratch(name); err == nil {
			t.Errorf("%q was taken for one", name)
		}
	}
}
