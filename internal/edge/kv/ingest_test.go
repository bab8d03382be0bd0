package kv_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
)

const mixedBatches = 6

// mixedBatch changes three families of keys. Two batches in three are large enough to be ingested.
func mixedBatch(n int) *kv.Batch {
	var batch kv.Batch
	batch.Set([]byte("a-"), fmt.Append(nil, n))
	batch.Delete(fmt.Append(nil, "b-", n-1))
	batch.Set(fmt.Append(nil, "b-", n), nil)
	batch.Set([]byte("z-"), make([]byte, min(n%3, 1)*kv.SmallIngest))
	return &batch
}

func fillMixed(files vfs.FS, dir string, confirmed *atomic.Int64) error {
	disk, err := kv.OpenOn(files, dir)
	if err != nil {
		return err
	}
	defer disk.Close()
	for n := 1; n <= mixedBatches; n++ {
		if err := disk.Write(mixedBatch(n)); err != nil {
			return err
		}
		confirmed.Add(1)
	}
	return nil
}

// requireWholeBatches fails unless a store holds what the confirmed batches left, or one batch more.
func requireWholeBatches(t *testing.T, files vfs.FS, confirmed int64) {
	t.Helper()
	disk, err := kv.OpenOn(files, "db")
	must(t, err)
	defer disk.Close()
	after := func(n int64) string { return fmt.Sprintf("[a-=%d b-%d=]", n, n) }
	if got := fmt.Sprint(rows(t, disk, nil, []byte("z"))); got != after(confirmed) && got != after(confirmed+1) && (confirmed > 0 || got != "[]") {
		t.Fatalf("%d batches were confirmed, and the store has %s", confirmed, got)
	}
	names, err := files.List("db")
	must(t, err)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "incoming-") }) {
		t.Fatalf("opening left %v", names)
	}
}

func TestAnIngestedBatchIsWholeOrAbsentAfterEachFailure(t *testing.T) {
	kv.IngestSmallBatches(t)
	var links atomic.Int64
	for failAt := int64(1); ; failAt++ {
		files := vfs.NewCrashableMem()
		var count, confirmed atomic.Int64
		_ = fillMixed(errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpLink {
				links.Add(1)
			}
			if count.Add(1) == failAt {
				return syscall.ENOSPC
			}
			return nil
		})), "db", &confirmed)
		requireWholeBatches(t, files.CrashClone(vfs.CrashCloneCfg{}), confirmed.Load())
		requireWholeBatches(t, files, confirmed.Load())
		if count.Load() < failAt {
			break
		}
	}
	if links.Load() == 0 {
		t.Fatal("no batch was ingested")
	}
}

func TestAnIngestedBatchIsWholeOrAbsentAfterAPowerCutAtEachWrite(t *testing.T) {
	kv.IngestSmallBatches(t)
	files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var confirmed atomic.Int64
	cuts := map[*vfs.MemFS]int64{}
	must(t, fillMixed(kvtest.BeforeEachWrite(files, func() {
		for kept := 0; kept < 100; kept += 25 {
			before := confirmed.Load()
			cut := files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random})
			if confirmed.Load() == before {
				cuts[cut] = before
			}
		}
	}), "db", &confirmed))
	for cut, confirmed := range cuts {
		requireWholeBatches(t, cut, confirmed)
	}
}

func TestAStoreWithIngestedBatchesPassesTheChecksOfABackup(t *testing.T) {
	kv.IngestSmallBatches(t)
	dir, copied := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	disk, err := kv.Open(dir)
	must(t, err)
	for n := 1; n <= 4; n++ {
		must(t, disk.Write(mixedBatch(n)))
	}
	must(t, disk.Checkpoint(copied))
	must(t, disk.Close())
	must(t, kv.CheckWriteAheadLog(dir))
	for _, store := range []string{dir, copied} {
		must(t, kv.Inspect(store, func(db kv.Map) error {
			if got := fmt.Sprint(rows(t, db, nil, []byte("z"))); got != "[a-=4 b-4=]" {
				t.Errorf("%s has %s", store, got)
			}
			return nil
		}))
	}
}
