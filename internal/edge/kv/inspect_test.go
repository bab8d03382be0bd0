package kv_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meshlock/internal/edge/kv"
)

func contents(t *testing.T, dir string) map[string]string {
	entries, err := os.ReadDir(dir)
	must(t, err)
	files := map[string]string{}
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		must(t, err)
		files[entry.Name()] = string(data)
	}
	return files
}

// tabledStore has all its rows in one table.
func tabledStore(t *testing.T) (dir, table string) {
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	db, err := kv.Open(dir)
	must(t, err)
	var batch kv.Batch
	for i := range 2000 {
		batch.Set(fmt.Appendf(nil, "row %d", i), fmt.Append(nil, random.Uint64(), random.Uint64()))
	}
	must(t, errors.Join(db.Write(&batch), db.Close()))
	db, err = kv.Open(dir)
	must(t, err)
	must(t, db.Close())
	return dir, onlyFile(t, dir, "*.sst")
}

func flip(t *testing.T, path string, at int) {
	data, err := os.ReadFile(path)
	must(t, err)
	data[at] ^= 1
	must(t, os.WriteFile(path, data, 0o600))
}

func TestInspectFindsAFlippedBitAnywhereInATable(t *testing.T) {
	dir, table := tabledStore(t)
	inspect := func() error { return kv.Inspect(dir, func(kv.Map) error { return nil }) }
	must(t, inspect())
	const footer = 64 // has padding, which nothing reads
	for at := len(contents(t, dir)[filepath.Base(table)]) - footer; at >= 0; at -= 499 {
		if flip(t, table, at); !kv.IsCorrupt(inspect()) {
			t.Errorf("a flip at %d gives %v", at, inspect())
		}
		flip(t, table, at)
	}
}

func TestInspectChangesNothingAndCreatesNothing(t *testing.T) {
	dir, _ := crashedStore(t)
	must(t, os.WriteFile(filepath.Join(dir, "20270105.log"), []byte("a note"), 0o600))
	before := contents(t, dir)
	must(t, kv.Inspect(dir, func(db kv.Map) error {
		_, err := db.Get([]byte("vote"))
		return errors.Join(err, db.Write(setting("vote", "for block 8")))
	}))
	if files, err := kv.Files(dir); err != nil || slices.Contains(files, "20270105.log") || !maps.Equal(before, contents(t, dir)) {
		t.Errorf("the store has changed, or its files are %v: %v", files, err)
	}
	if empty := t.TempDir(); kv.Inspect(empty, func(kv.Map) error { return nil }) == nil || len(contents(t, empty)) > 0 {
		t.Error("an empty folder passes for a store")
	}
}

func TestAReadThatMeetsDamageTellsTheStoresOwner(t *testing.T) {
	dir, table := tabledStore(t)
	flip(t, table, 20_000)
	db, err := kv.Open(dir)
	must(t, err)
	defer db.Close()
	told := make(chan error, 2)
	db.OnFailure(func(err error) { told <- err })
	if err := db.Scan(nil, nil, func(_, _ []byte) bool { return true }); err == nil || len(told) == 0 || !kv.IsCorrupt(<-told) {
		t.Errorf("the scan gave %v, and the owner heard of no damage", err)
	}
}
