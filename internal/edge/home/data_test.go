package home

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"meshlock/internal/edge/disk"
)

func TestRootWritesToADataFolderThatHasReplacedTheFirst(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	const stranger = 54321
	d := Dir(t.TempDir())
	if err := os.Chown(string(d), stranger, stranger); err != nil {
		t.Fatal(err)
	}
	data, err := d.MakeData()
	if err != nil {
		t.Fatal(err)
	}
	store := disk.Detach(data)
	defer store.Close()
	err = errors.Join(disk.Replace(store, "keys", []byte("old")), os.Rename(d.Data(), d.Path("full")),
		os.Mkdir(d.Data(), 0o700), disk.Replace(store, "keys", []byte("new")))
	if keys, _ := os.ReadFile(filepath.Join(d.Data(), "keys")); err != nil || string(keys) != "new" {
		t.Errorf("the new folder has %q: %v", keys, err)
	}
}
