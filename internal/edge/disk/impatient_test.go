package disk_test

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
)

// frozen holds up each Write until it thaws.
type frozen struct {
	disk.Disk
	thaw chan struct{}
}

func (d frozen) Write(name string, pieces ...[]byte) error {
	<-d.thaw
	return d.Disk.Write(name, pieces...)
}

func TestAStartGivesUpOnAHungWriteAndNothingOvertakesIt(t *testing.T) {
	thaw := make(chan struct{})
	d := &disk.Impatient{Disk: frozen{disktest.NewMemory(), thaw}, Patience: time.Millisecond}
	for _, err := range []error{d.Write("file", []byte("old")), d.SyncDir(), d.Overwrite("file", []byte("not"))} {
		if !errors.Is(err, disk.ErrHung) {
			t.Fatalf("a call on the hung disk gave %v", err)
		}
	}
	d.Relax()
	time.AfterFunc(20*time.Millisecond, func() { close(thaw) })
	err := d.Overwrite("file", []byte("new"))
	if data, _ := d.Read("file"); err != nil || string(data) != "new" {
		t.Fatalf("the file holds %q: %v", data, err)
	}
}

func TestAStartsPatienceIsForAllItsWrites(t *testing.T) {
	d := &disk.Impatient{Disk: disktest.NewMemory(), Patience: 50 * time.Millisecond}
	var err error
	for range 3 {
		err = d.Do(func() error { time.Sleep(20 * time.Millisecond); return nil })
	}
	if !errors.Is(err, disk.ErrHung) {
		t.Fatalf("the third slow write gave %v", err)
	}
}

func TestABarredDiskTakesNoWriteAfterTheStartEither(t *testing.T) {
	d := &disk.Impatient{Disk: disktest.NewMemory(), Patience: time.Minute, Barred: true}
	if d.Relax(); !errors.Is(d.Write("file"), disk.ErrHung) {
		t.Fatal("it took one")
	}
}
