package worker

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/servers"
	"meshlock/internal/role/agent/store"
)

// newDisk returns an empty disk of the run's kind.
func (w *Worker) newDisk(id record.MachineID) (disk.Disk, error) {
	if w.setup.RealDisks {
		return disk.MakeDir(w.diskPath(id))
	}
	return disktest.NewMemory(), nil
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
	if memory, is := from.disk.(*disktest.Memory); is {
		return memory.Clone(), nil
	}
	return disk.Dir(w.diskPath(to)), os.CopyFS(w.diskPath(to), os.DirFS(w.diskPath(from.ID)))
}

func (m *machine) diskBytes() (bytes uint64) {
	if memory, is := m.disk.(*disktest.Memory); is {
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
