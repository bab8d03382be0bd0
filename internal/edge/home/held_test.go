package home

import (
	"errors"
	"os"
	"testing"
	"time"

	"meshlock/internal/edge/disk"
)

func TestADirectoryThatWasCopiedCountsAsRestored(t *testing.T) {
	d, copied, moved := Dir(t.TempDir()), Dir(t.TempDir()), Dir(t.TempDir()+"/moved")
	if err := d.SavePast(Past{Height: 7}); err != nil {
		t.Fatal(err)
	}
	time.Sleep(20 * time.Millisecond) // files are dated by a coarse clock
	if err := errors.Join(os.CopyFS(string(copied), os.DirFS(string(d))), os.Rename(string(d), string(moved)), os.Chmod(moved.Path(heldFile), 0o400)); err != nil {
		t.Fatal(err)
	}
	dated := disk.Birth(moved.Path(heldFile)) != 0
	if moved.Past().Restored || copied.Past().Restored != dated || copied.Past().Height != 7 {
		t.Errorf("the directory has %+v, and its copy %+v", moved.Past(), copied.Past())
	}
	if err := copied.SavePast(Past{Height: 8}); err != nil || copied.Past().Restored {
		t.Errorf("once its signer has voted: %+v, %v", copied.Past(), err)
	}
}
