package worker

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"sync/atomic"
	"syscall"

	"meshlock/internal/lab/heap"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
)

// A meter covers the timed part.
type meter struct {
	begun      atomic.Bool
	before     record.Usage
	cpuProfile *os.File
}

// Begin answers the order of that name.
func (w *Worker) Begin(remote.None, *remote.None) (err error) {
	heap.Warm()
	w.warmDisks()
	w.meter.begun.Store(true)
	w.meter.before = w.usedSoFar()
	go w.takePulses()
	if !w.setup.Profile {
		return nil
	}
	if w.meter.cpuProfile, err = w.createProfile("cpu"); err != nil {
		return err
	}
	return pprof.StartCPUProfile(w.meter.cpuProfile)
}

// Finish answers the order of that name.
func (w *Worker) Finish(_ remote.None, turnedAway *int) error {
	*turnedAway = netem.TurnedAway()
	w.callOff()
	w.work.Lock() // never unlocked: no more work starts
	usage := w.usedSoFar()
	pprof.StopCPUProfile()
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	usage.HeapBytes = memory.HeapAlloc + memory.StackInuse
	usage.ReceivedBytes -= w.meter.before.ReceivedBytes
	usage.Syncs -= w.meter.before.Syncs
	usage.Dials -= w.meter.before.Dials
	usage.CPUMicroseconds -= w.meter.before.CPUMicroseconds
	for _, m := range w.all() {
		usage.Machines++
		usage.DiskBytes += m.diskBytes()
	}
	w.record.Add(usage)
	return errors.Join(w.record.Close(), w.finishProfiles())
}

// processorTime is in microseconds.
func processorTime() uint64 {
	var process syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &process) // it fails only for a bad argument
	return uint64(process.Utime.Nano()+process.Stime.Nano()) / 1000
}

func (w *Worker) usedSoFar() record.Usage {
	usage := record.Usage{ReceivedBytes: w.site.Received(), CPUMicroseconds: processorTime()}
	for _, m := range w.all() {
		usage.Dials += m.net.Dials()
		usage.Syncs += m.syncs.Load()
	}
	return usage
}

func (w *Worker) finishProfiles() error {
	if !w.setup.Profile {
		return nil
	}
	file, err := w.createProfile("heap")
	if err != nil {
		return err
	}
	return errors.Join(pprof.WriteHeapProfile(file), file.Close(), w.meter.cpuProfile.Close())
}

func (w *Worker) createProfile(kind string) (*os.File, error) {
	return os.Create(filepath.Join(w.session.Dir, ProfilesFolder, w.name+"."+kind))
}
