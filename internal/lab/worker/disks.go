package worker

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"

	"meshlock/internal/edge/disk"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/servers"
	"meshlock/internal/role/agent/store"
)

// newDisk returns an empty disk of the run's kind.
func (w *Worker) newDisk(id record.MachineID) (disk.Disk, error) {
	if w.setup.RealDisks {
		return disk.MakeDir(w.diskPath(id))
	}
	return disk.NewMemory(), nil
}

func (w *Worker) diskPath(id record.MachineID) string {
	return filepath.Join(w.session.Dir, servers.DataFolder, fmt.Sprint("machine-", id))
}

// warmDisks reads the heads of the machines that boot at time 0 into the kernel's cache.
// Else the fsyncs of all the host's machines would wait behind those reads, on its one disk.
func (w *Worker) warmDisks() {
	for _, m := range w.all() {
		if !w.setup.RealDisks || m.life.Load() != nil {
			continue
		}
		if file, err := os.Open(filepath.Join(w.diskPath(m.ID), store.HeadsFile)); err == nil {
			_, _ = io.Copy(io.Discard, file) // the boot reports any failure
			_ = file.Close()
		}
	}
}

// copyDisk gives one machine a copy of another's disk.
func (w *Worker) copyDisk(from *machine, to record.MachineID) (disk.Disk, error) {
	if memory, is := from.disk.(*disk.Memory); is {
		return memory.Clone(), nil
	}
	return disk.Dir(w.diskPath(to)), os.CopyFS(w.diskPath(to), os.DirFS(w.diskPath(from.ID)))
}

func (m *machine) diskBytes() (bytes uint64) {
	if memory, is := m.disk.(*disk.Memory); is {
		return uint64(memory.Size())
	}
	files, _ := os.ReadDir(m.worker.diskPath(m.ID))
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			bytes += uint64(info.Size())
		}
	}
	return bytes
}

// A fusedDisk is one life's view of a disk. It can lose its power just before
// any call, and takes the whole machine with it.
type fusedDisk struct {
	disk.Disk
	blown atomic.Bool
	fuse  atomic.Int64 // calls until it blows, if positive
	// onBlow ends the machine's host, so that nothing follows the failed call.
	onBlow func()
}

func (d *fusedDisk) blow() {
	if !d.blown.Swap(true) {
		d.onBlow()
	}
}

func (d *fusedDisk) do(call func() error) error {
	if d.fuse.Add(-1) == 0 {
		d.blow()
	}
	if d.blown.Load() {
		return disk.ErrPowerOff
	}
	return call()
}

func (d *fusedDisk) Write(name string, pieces ...[]byte) error {
	return d.do(func() error { return d.Disk.Write(name, pieces...) })
}

func (d *fusedDisk) Append(name string, pieces ...[]byte) error {
	return d.do(func() error { return d.Disk.Append(name, pieces...) })
}

func (d *fusedDisk) Overwrite(name string, pieces ...[]byte) error {
	return d.do(func() error { return d.Disk.Overwrite(name, pieces...) })
}

func (d *fusedDisk) Rename(from, to string) error {
	return d.do(func() error { return d.Disk.Rename(from, to) })
}

func (d *fusedDisk) Sync(name string) error { return d.do(func() error { return d.Disk.Sync(name) }) }
func (d *fusedDisk) Remove(name string) error {
	return d.do(func() error { return d.Disk.Remove(name) })
}
func (d *fusedDisk) SyncDir() error { return d.do(d.Disk.SyncDir) }
