package kv

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meshlock/internal/edge/disk"
)

// checkOpenLog checks an open store's log as a kill would leave it. Pebble may be deleting its other files meanwhile.
func checkOpenLog(t *testing.T, dir string) error {
	copied := t.TempDir()
	for _, name := range []string{syncedFile, fmt.Sprintf("%06d.log", progressIn(dir).Log)} {
		must(t, os.Link(filepath.Join(dir, name), filepath.Join(copied, name)))
	}
	return CheckWriteAheadLog(copied)
}

// copyOf returns a copy of a closed store's files.
func copyOf(t *testing.T, dir string) string {
	copied := filepath.Join(t.TempDir(), "data")
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

func TestEveryLossOfASyncedWriteIsNoticed(t *testing.T) {
	dir, random := t.TempDir(), rand.New(rand.NewPCG(3, 4))
	harms := map[string]func(log []byte, at int) []byte{
		"a changed bit": func(log []byte, at int) []byte { log[at] ^= 1; return log },
		"a cut":         func(log []byte, at int) []byte { return log[:at] },
		"zeros":         func(log []byte, at int) []byte { clear(log[at:]); return log },
		"no log":        func([]byte, int) []byte { return nil },
	}
	for range 2 { // a new store's first log has shorter headers
		db, err := Open(dir)
		must(t, err)
		for i := range 40 {
			must(t, db.Write(setting(string(rune('A'+i)), string(bytes.Repeat([]byte{1}, 1+random.IntN(1<<random.IntN(16)))))))
			must(t, checkOpenLog(t, dir))
		}
		synced := progressIn(dir)
		must(t, db.Close())
		must(t, CheckWriteAheadLog(dir))
		copied := copyOf(t, dir)
		logs, err := filepath.Glob(filepath.Join(copied, "*.log"))
		must(t, err)
		path := slices.Max(logs)
		sound, err := os.ReadFile(path)
		must(t, err)
		for name, harm := range harms {
			for scale := range 17 {
				at := int(synced.Bytes) - 1 - random.IntN(1<<scale)%int(synced.Bytes)
				if log := harm(slices.Clone(sound[:synced.Bytes]), at); log == nil {
					must(t, os.RemoveAll(path))
				} else {
					must(t, os.WriteFile(path, log, 0o600))
				}
				if !IsCorrupt(CheckWriteAheadLog(copied)) {
					t.Fatalf("%s at byte %d of %d passes", name, at, synced.Bytes)
				}
			}
		}
	}
}

func TestNoLogThatIsWholeIsTakenForDamaged(t *testing.T) {
	dir := t.TempDir()
	for size := logBlockBytes - 70; size < logBlockBytes-20; size++ { // ends it at each place near the end of a block
		db, err := Open(dir)
		must(t, err)
		must(t, errors.Join(db.Write(setting("k", string(make([]byte, size)))), checkOpenLog(t, dir), db.Close(), CheckWriteAheadLog(dir)))
	}
	db, err := Open(dir)
	must(t, err)
	for range 6 { // the later logs are written over earlier ones
		must(t, errors.Join(db.Write(setting("k", string(make([]byte, 100_000)))), db.db.Flush(), db.Write(setting("k", "v")), checkOpenLog(t, dir)))
	}
	must(t, errors.Join(db.Close(), CheckWriteAheadLog(dir)))
}

func TestAStoreIsToldFromItsCopy(t *testing.T) {
	dir := t.TempDir()
	db, err := Open(dir)
	must(t, err)
	must(t, errors.Join(db.Write(setting("k", "v")), db.Close(), os.Rename(dir, dir+"-moved")))
	dir += "-moved"
	copied := copyOf(t, dir)
	differs := disk.Birth(filepath.Join(dir, syncedFile)) != disk.Birth(filepath.Join(copied, syncedFile))
	if IsCopy(dir) || IsCopy(copied) != differs {
		t.Errorf("the store: %t, its copy: %t", IsCopy(dir), IsCopy(copied))
	}
	db, err = Open(copied)
	must(t, err)
	if must(t, db.Close()); IsCopy(copied) {
		t.Error("it is still a copy once it has been opened")
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func setting(key, value string) *Batch {
	var batch Batch
	batch.Set([]byte(key), []byte(value))
	return &batch
}
