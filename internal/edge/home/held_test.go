package home

import (
	"errors"
	"os"
	"strings"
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

func TestAnAlteredPastClaimsNoHeightAndOneWithoutAChecksumIsRead(t *testing.T) {
	d := Dir(t.TempDir())
	if err := d.SavePast(Past{Height: 7, Restored: true}); err != nil {
		t.Fatal(err)
	}
	saved, err := os.ReadFile(d.Path(heldFile))
	if err != nil {
		t.Fatal(err)
	}
	for text, want := range map[string]uint64{
		string(saved): 7, strings.Replace(string(saved), `"height": 7`, `"height": 9`, 1): 1, `{"height": 9, "restored": true}`: 9,
	} {
		if err := os.WriteFile(d.Path(heldFile), []byte(text), 0o600); err != nil || d.Past().Height != want || !d.Past().Restored {
			t.Errorf("%s is read as %+v: %v", text, d.Past(), err)
		}
	}
}
