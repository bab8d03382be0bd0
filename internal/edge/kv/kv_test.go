package kv_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func setting(key, value string) *kv.Batch {
	var batch kv.Batch
	batch.Set([]byte(key), []byte(value))
	return &batch
}

func rows(t *testing.T, store kv.Reader, from, to []byte) (all []string) {
	t.Helper()
	must(t, store.Scan(from, to, func(key, value []byte) bool {
		all = append(all, string(key)+"="+string(value))
		return true
	}))
	return all
}

func TestMemoryAgreesWithDisk(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	key := func() []byte { return fmt.Appendf(nil, "%x", random.IntN(300)) }
	disk, err := kv.OpenOn(vfs.NewMem(), "db")
	must(t, err)
	defer disk.Close()
	memory := kvtest.NewMemory()
	for step := range 500 {
		var batch kv.Batch
		for range random.IntN(8) {
			switch n := random.IntN(40); {
			case n < 8:
				batch.Delete(key())
			default:
				batch.Set(key(), key())
			}
		}
		must(t, errors.Join(disk.Write(&batch), memory.Write(&batch)))
		from, to := key(), key()
		if step%2 == 0 {
			to = kv.PrefixEnd(from)
		}
		if a, b := rows(t, disk, from, to), rows(t, memory, from, to); !reflect.DeepEqual(a, b) {
			t.Fatalf("step %d: disk has %v, memory has %v", step, a, b)
		}
		a, errA := disk.Get(from)
		b, errB := memory.Get(from)
		if !bytes.Equal(a, b) || !errors.Is(errA, errB) {
			t.Fatalf("step %d: disk has %q (%v), memory has %q (%v)", step, a, errA, b, errB)
		}
	}
}

func TestAViewDoesNotSeeLaterWrites(t *testing.T) {
	disk, err := kv.OpenOn(vfs.NewMem(), "db")
	must(t, err)
	defer disk.Close()
	for _, store := range []kv.Store{disk, kvtest.NewMemory()} {
		must(t, store.Write(setting("a", "1")))
		must(t, store.View(func(view kv.Reader) error {
			written := make(chan error)
			go func() { written <- errors.Join(store.Write(setting("a", "2")), store.Write(setting("b", "2"))) }()
			must(t, <-written)
			if _, err := view.Get([]byte("b")); !errors.Is(err, kv.ErrNotFound) || fmt.Sprint(rows(t, view, nil, nil)) != "[a=1]" {
				t.Errorf("%T: the view has %v", store, rows(t, view, nil, nil))
			}
			return nil
		}))
	}
}

func TestMemoryKeepsItsRowsThroughACrashAndApartFromItsClone(t *testing.T) {
	memory := kvtest.NewMemory()
	must(t, memory.Write(setting("a", "1")))
	must(t, memory.Write(setting("b", "2")))
	old := memory.Clone()
	memory.Crash()
	must(t, memory.Write(setting("d", "4")))
	if got := fmt.Sprint(rows(t, memory, nil, nil), rows(t, old, nil, nil)); got != "[a=1 b=2 d=4] [a=1 b=2]" {
		t.Fatal(got)
	}
}

func TestMemoryFaultsLoseOrLandTheBatch(t *testing.T) {
	for failing, want := range map[kvtest.Op]string{kvtest.OpWrite: "[]", kvtest.OpSync: "[a=1]"} {
		memory := kvtest.NewMemory()
		memory.SetFault(func(op kvtest.Op) error {
			if op == failing {
				return syscall.EIO
			}
			return nil
		})
		writeErr := memory.Write(setting("a", "1"))
		_, readErr := memory.Get([]byte("a"))
		if !errors.Is(writeErr, syscall.EIO) || !errors.Is(readErr, syscall.EIO) {
			t.Fatalf("write: %v; read after it: %v", writeErr, readErr)
		}
		memory.Crash()
		if got := fmt.Sprint(rows(t, memory, nil, nil)); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
}

// fill opens a store and writes until that fails. One batch is large enough to
// make pebble start a new log. It returns how many batches
// were confirmed.
func fill(fs vfs.FS) (confirmed int, err error) {
	disk, err := kv.OpenOn(fs, "data/db")
	if err != nil {
		return 0, err
	}
	defer disk.Close()
	for i := range 6 {
		batch := setting(fmt.Sprint("key", i), "value")
		if i == 3 {
			batch.Set([]byte("large"), make([]byte, 300<<10))
		}
		if err := disk.Write(batch); err != nil {
			return i, err
		}
	}
	return 6, nil
}

func TestFailureOfEachFileOperationIsAnErrorAndLosesNothing(t *testing.T) {
	failures := 0
	for failAt := int64(1); ; failAt++ {
		files := vfs.NewCrashableMem()
		var count atomic.Int64
		confirmed, err := fill(errorfs.Wrap(files, errorfs.InjectorFunc(func(errorfs.Op) error {
			if count.Add(1) == failAt {
				return syscall.ENOSPC
			}
			return nil
		})))
		if err != nil {
			failures++
		}
		for _, after := range []vfs.FS{files.CrashClone(vfs.CrashCloneCfg{}), files} {
			disk, err := kv.OpenOn(after, "data/db")
			if err != nil {
				t.Fatalf("operation %d failed, and the store does not open again: %v", failAt, err)
			}
			if got := rows(t, disk, []byte("key"), []byte("kez")); len(got) < confirmed {
				t.Fatalf("operation %d failed: %d batches were confirmed, but the store has %v", failAt, confirmed, got)
			}
			must(t, disk.Close())
		}
		if count.Load() < failAt {
			break
		}
	}
	if failures < 20 {
		t.Fatalf("only %d failures were reported", failures)
	}
}

func TestDamagedTableIsAnError(t *testing.T) {
	dir := t.TempDir()
	for range 2 { // the second opening moves the log into a table
		disk, err := kv.Open(dir)
		must(t, err)
		must(t, disk.Write(&kv.Batch{}))
		if _, err := disk.Get([]byte("a")); err != nil {
			must(t, disk.Write(setting("a", "1")))
		}
		must(t, disk.Close())
	}
	tables, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
	data, err := os.ReadFile(tables[0])
	must(t, err)
	data[3] ^= 1
	must(t, os.WriteFile(tables[0], data, 0o600))
	disk, err := kv.Open(dir)
	if err == nil {
		defer disk.Close()
		_, err = disk.Get([]byte("a"))
	}
	if err == nil || errors.Is(err, kv.ErrNotFound) {
		t.Fatalf("reading a damaged table gave %v", err)
	}
}

func TestCheckpointIsACopyAndItsFailureIsHarmless(t *testing.T) {
	dir := t.TempDir()
	disk, err := kv.Open(filepath.Join(dir, "db"))
	must(t, err)
	defer disk.Close()
	must(t, disk.Write(setting("a", "1")))
	must(t, disk.Checkpoint(filepath.Join(dir, "copy")))
	if disk.Checkpoint(filepath.Join(dir, "copy")) == nil {
		t.Fatal("a copy was overwritten")
	}
	must(t, disk.Write(setting("b", "2")))
	backup, err := kv.Open(filepath.Join(dir, "copy"))
	must(t, err)
	defer backup.Close()
	if got := fmt.Sprint(rows(t, backup, nil, nil)); got != "[a=1]" {
		t.Fatal(got)
	}
}

// A power cut may keep any part of what was not synced, directory entries too.
func TestStoreOpensAfterAPowerCutAtEachWrite(t *testing.T) {
	files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var cuts []*vfs.MemFS
	cutting := kvtest.BeforeEachWrite(files, func() {
		for range 12 {
			cuts = append(cuts, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
	})
	for range 2 { // the second run recovers the first one's log
		_, err := fill(cutting)
		must(t, err)
	}
	for i, cut := range cuts {
		disk, err := kv.OpenOn(cut, "data/db")
		if err != nil {
			t.Fatalf("cut %d of %d: %v", i, len(cuts), err)
		}
		rows(t, disk, nil, nil)
		must(t, disk.Close())
	}
}

// After a failed sync Linux keeps a file's bytes readable, and no later sync of that file covers them.
func TestWhatAnOpeningReadsAfterAFailedSyncIsDurable(t *testing.T) {
	read := 0
	for failAt := int64(1); ; failAt++ {
		files := vfs.NewCrashableMem()
		var count atomic.Int64
		var failed atomic.Value
		linux := errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate {
				failed.CompareAndSwap(op.Path, "")
			}
			if op.Kind != errorfs.OpFileSync && op.Kind != errorfs.OpFileSyncData || !strings.ContainsAny(op.Path, "0123456789") {
				return nil // the files have numbers, and their directories do not
			} else if count.Add(1) == failAt {
				failed.Store(op.Path)
				return syscall.EIO
			} else if failed.Load() == op.Path {
				t.Errorf("sync %d failed, and %s is synced again", failAt, op.Path)
			}
			return nil
		}))
		confirmed, _ := fill(linux)
		if count.Load() < failAt {
			break
		}
		next, err := kv.OpenOn(linux, "data/db")
		must(t, err)
		seen := rows(t, next, []byte("key"), []byte("kez"))
		cut, err := kv.OpenOn(files.CrashClone(vfs.CrashCloneCfg{}), "data/db")
		must(t, err)
		if kept := rows(t, cut, []byte("key"), []byte("kez")); !reflect.DeepEqual(kept, seen) {
			t.Fatalf("sync %d failed: the next process read %v, and a power cut left %v", failAt, seen, kept)
		}
		read += len(seen) - confirmed
		must(t, errors.Join(next.Close(), cut.Close()))
	}
	if read == 0 {
		t.Fatal("no failed write was ever read")
	}
}
