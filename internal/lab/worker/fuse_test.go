package worker

import (
	"errors"
	"io/fs"
	"runtime"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/scenario"
)

func newTestDisk() (*machine, *fusedDisk, *disktest.Memory) {
	m, memory := new(machine), disktest.NewMemory()
	m.net = netem.NewSite(netem.Config{Depots: 1}).Machine(0)
	return m, &fusedDisk{Disk: memory, ailments: &m.ailments, power: m.net.PowerOn(), onBlow: func() {}}, memory
}

func TestAFullDiskFailsWritesUntilTheLastFaultEnds(t *testing.T) {
	m, d, _ := newTestDisk()
	first, second := m.afflict(Affliction{Do: scenario.FullDisks}), m.afflict(Affliction{Do: scenario.FullDisks})
	first()
	for _, write := range []func(string, ...[]byte) error{d.Write, d.Append, d.Overwrite} {
		if err := write("f", []byte("x")); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("a write gave %v", err)
		}
	}
	second()
	if err := disk.Replace(d, "f", []byte("x")); err != nil {
		t.Error(err)
	}
}

// The write runs on a goroutine of its own, as an agent's may.
func TestAHeldWriteIsDurableOnlyIfItOutlastsTheFault(t *testing.T) {
	for _, do := range []scenario.Action{scenario.SlowDisks, scenario.FreezeMachines} {
		for _, crashes := range []bool{false, true} {
			m, d, memory := newTestDisk()
			cure, done := m.afflict(Affliction{Do: do, Sync: time.Hour}), make(chan error, 1)
			go func() { done <- disk.Replace(d, "f", []byte("x")) }()
			select {
			case err := <-done:
				t.Fatalf("%s let a write end: %v", do, err)
			case <-time.After(20 * time.Millisecond):
			}
			var want, wantRead error
			if crashes {
				d.blow()
				d.betweenCalls(memory.Crash)
				want, wantRead = disktest.ErrPowerOff, fs.ErrNotExist
			} else {
				cure()
			}
			err := <-done
			if _, read := memory.Clone().Read("f"); !errors.Is(err, want) || !errors.Is(read, wantRead) {
				t.Errorf("%s, with a crash %v: the write gave %v, and a read %v", do, crashes, err, read)
			}
		}
	}
}

func TestAPowerCutWaitsForTheCallUnderWay(t *testing.T) {
	_, d, _ := newTestDisk()
	entered, finished := make(chan struct{}), false
	go func() {
		_ = d.do(func() error {
			for close(entered); !d.blown.Load(); {
				runtime.Gosched()
			}
			time.Sleep(10 * time.Millisecond)
			finished = true
			return nil
		})
	}()
	<-entered
	d.blow()
	d.betweenCalls(func() {
		if !finished {
			t.Error("the disk could crash under a call")
		}
	})
}

func TestTheEndOfALifeClosesItsFiles(t *testing.T) {
	_, d, _ := newTestDisk()
	d.Disk = disk.Dir(t.TempDir())
	if err := d.Write("f", []byte("x")); err != nil {
		t.Fatal(err)
	}
	file, err := d.Open("f")
	if err != nil {
		t.Fatal(err)
	}
	d.closeFiles()
	if err := file.(*fusedFile).File.Sync(); err == nil {
		t.Error("the file is still open")
	}
}
