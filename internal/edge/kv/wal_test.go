package kv

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestDamageToAWriteAheadLogIsToldFromAWriteThatWasCutShort(t *testing.T) {
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for range 2 { // a new store's first log has shorter headers
		db, err := Open(dir)
		must(err)
		for i := range 60 {
			var batch Batch
			batch.Set([]byte{byte(i)}, bytes.Repeat([]byte{1}, 1+random.IntN(1<<random.IntN(17))))
			must(db.Write(&batch))
		}
		var last Batch
		last.Set([]byte("last"), []byte("row"))
		must(db.Write(&last))
		must(db.Close())
		must(os.Remove(filepath.Join(dir, syncedFile))) // the log alone must tell, as in a store of 0.7.0
		logs, err := filepath.Glob(filepath.Join(dir, "*.log"))
		must(err)
		path := slices.Max(logs)
		closed, err := os.ReadFile(path)
		must(err)
		killed := closed[:len(closed)-shortHeaderBytes]
		check := func(data []byte) error {
			must(os.WriteFile(path, data, 0o600))
			return CheckWriteAheadLog(dir)
		}
		for range 100 {
			cut := random.IntN(len(closed))
			must(check(closed[:cut]))
			must(check(slices.Concat(closed[:cut], make([]byte, 4096))))

			for data, span := range map[*[]byte]int{&closed: len(killed), &killed: len(killed) - 64} {
				damaged, at := slices.Clone(*data), span-1-random.IntN(span>>random.IntN(12))
				if damaged[at] ^= 1 << random.IntN(8); !IsCorrupt(check(damaged)) {
					t.Fatalf("a changed bit at byte %d of %d passes", at, len(damaged))
				}
			}
		}
		must(check(closed))
	}
}

func TestAnOldRecordThatLooksLikeAClosingMarkIsNoLostWrite(t *testing.T) {
	dir := t.TempDir()
	db, err := Open(dir)
	must(t, err)
	must(t, db.Write(setting("key", "value")))
	must(t, db.Close())
	logs, err := filepath.Glob(filepath.Join(dir, "*.log"))
	must(t, err)
	path := slices.Max(logs)
	closed, err := os.ReadFile(path)
	must(t, err)
	mark := writeAheadLog{number: uint32(numberIn(filepath.Base(path)))}.closingMark()
	killed, found := bytes.CutSuffix(closed, mark)
	if !found {
		t.Fatalf("the log ends in %x", closed[len(closed)-len(mark):])
	}
	reused := slices.Concat(killed, []byte("a record from the file's earlier use"), mark, []byte("goes on"))
	must(t, os.WriteFile(path, reused, 0o600))
	must(t, CheckWriteAheadLog(dir))

	closed[len(killed)-1] ^= 1
	must(t, os.WriteFile(path, closed, 0o600))
	if !IsCorrupt(CheckWriteAheadLog(dir)) {
		t.Error("damage to the last record passes")
	}
}
