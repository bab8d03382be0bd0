package kv_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
)

func TestARowApartOutlastsTheStoreAndIsNeverAheadOfIt(t *testing.T) {
	store := kvtest.NewMemory()
	a := &kv.Apart{Store: store, Key: []byte("apart"), Path: filepath.Join(t.TempDir(), "row"), Failed: func(err error) { t.Error(err) }}
	for _, value := range []string{"a long value", "short"} {
		batch := kv.Setting("apart", value)
		batch.Set([]byte("other"), []byte(value))
		kv.Must(t, a.Write(batch))
	}
	if value, err := store.Get([]byte("other")); string(value) != "short" {
		t.Errorf("the store holds %q, %v", value, err)
	}
	store.SetFault(func(kvtest.Op) error { return os.ErrClosed })
	if a.Write(kv.Setting("apart", "unconfirmed")) == nil {
		t.Error("a failed write was confirmed")
	}
	a.Store = kvtest.NewMemory()
	if value, err := a.Get(a.Key); string(value) != "short" {
		t.Errorf("got %q, %v", value, err)
	}
	sound, err := os.ReadFile(a.Path)
	kv.Must(t, err)
	for at := range kv.LengthBytes + len("short") + 4 {
		damaged := slices.Clone(sound)
		damaged[at] ^= 0x80
		kv.Must(t, os.WriteFile(a.Path, damaged, 0o600))
		if value, err := a.Get(a.Key); !errors.Is(err, kv.ErrNotFound) {
			t.Errorf("damage at byte %d gives %q, %v", at, value, err)
		}
	}
}
