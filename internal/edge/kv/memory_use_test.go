package kv

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyLargeWritesGrowTheMemtables(t *testing.T) {
	disk, err := OpenOn(vfs.NewMem(), "db")
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	rows := uint64(0)
	largestAfter := func(writes, size int) (largest uint64) {
		for range writes {
			var batch Batch
			rows++
			batch.Set(binary.BigEndian.AppendUint64(nil, rows), make([]byte, size))
			if err := disk.Write(&batch); err != nil {
				t.Fatal(err)
			}
			if tables := disk.db.Metrics().MemTable; tables.Count == 1 { // none waits for its flush
				largest = max(largest, tables.Size)
			}
		}
		return largest
	}
	if size := largestAfter(5000, 7<<10); size == 0 || size > 4<<20 {
		t.Errorf("small writes led to a memtable of %d bytes", size)
	}
	if size := largestAfter(200, 256<<10); size < memtableBytes && disk.db.Metrics().MemTable.Size < memtableBytes {
		t.Errorf("a burst got a memtable of only %d bytes", size)
	}
}

func TestTheCacheStaysSmallAsTheStoreGrows(t *testing.T) {
	disk, err := OpenOn(vfs.NewMem(), "db")
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	for row := range uint64(3000) {
		var batch Batch
		batch.Set(binary.BigEndian.AppendUint64(nil, row), make([]byte, 7<<10))
		if err := disk.Write(&batch); err != nil {
			t.Fatal(err)
		}
		if _, err := disk.Get(binary.BigEndian.AppendUint64(nil, row/2)); err != nil {
			t.Fatal(err)
		}
	}
	if size := disk.db.Metrics().BlockCache.Size; size > 1<<20 {
		t.Errorf("the cache grew to %d bytes", size)
	}
}
