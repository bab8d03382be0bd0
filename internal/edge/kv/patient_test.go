package kv

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAStoreOnAFullDiskIsReadAndConfirmsNoWriteUntilThereIsRoom(t *testing.T) {
	var full atomic.Bool
	memory := vfs.NewMem()
	files := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	var batch Batch
	batch.Set([]byte("key"), []byte("value"))
	db, err := OpenOn(files, "data")
	if err != nil || db.Write(&batch) != nil || db.Close() != nil {
		t.Fatal(err)
	}
	full.Store(true)
	_, fault := OpenOn(files, "data")
	if db, err = OpenToRead(files, "data"); err != nil || !errors.Is(fault, syscall.ENOSPC) {
		t.Fatalf("to write: %v; to read: %v", fault, err)
	}
	defer db.Close()
	patient, written := &Patient{db, files, "data", fault, func() bool { return false }}, make(chan error)
	go func() { written <- patient.Write(&batch) }()
	select {
	case err := <-written:
		t.Fatalf("on the full disk a write ends with %v", err)
	case <-time.After(probeEvery * 3 / 2):
	}
	if value, err := patient.Get([]byte("key")); string(value) != "value" {
		t.Fatalf("it reads %q, %v", value, err)
	}
	if full.Store(false); !errors.Is(<-written, syscall.ENOSPC) {
		t.Error("a write that was never made is confirmed")
	}
	if names, _ := memory.List("data"); slices.Contains(names, probeName) {
		t.Error("the probe is left behind")
	}
}
