package worker

import (
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/lab/brake"
	"meshlock/internal/lab/netem"
)

// ailments are the faults in force on a machine, and its meter. They outlast its lives.
type ailments struct {
	net       *netem.Machine
	brake     brake.Brake
	full      atomic.Int32
	stalls    stalls
	processor processor
	// syncs counts those asked of the disk.
	syncs atomic.Uint64
}

// A fusedDisk is one life's view of a disk, and is safe for concurrent use. It can be slow, full
// or frozen. It can lose its power just before any call, and takes the whole machine with it.
type fusedDisk struct {
	disk.Disk
	ailments *ailments
	power    *netem.Life
	blown    atomic.Bool
	fuse     atomic.Int64 // calls until it blows, if positive
	// onBlow ends the machine's host, so that nothing follows the failed call.
	onBlow func()
	// calls is read-locked by each call that has reached the disk.
	calls sync.RWMutex
	// open holds each *fusedFile that has not been closed.
	open sync.Map
}

func (d *fusedDisk) blow() {
	already := d.blown.Swap(true)
	if d.power.PowerOff(); !already {
		d.onBlow()
	}
}

// betweenCalls runs f while no call is at work on the disk. After blow, none follows.
func (d *fusedDisk) betweenCalls(f func()) {
	d.calls.Lock()
	defer d.calls.Unlock()
	f()
}

func (d *fusedDisk) do(call func() error) error {
	if d.fuse.Add(-1) == 0 {
		d.blow()
	}
	d.power.Runs()
	d.calls.RLock()
	defer d.calls.RUnlock()
	if d.blown.Load() {
		return disktest.ErrPowerOff
	}
	return call()
}

func (d *fusedDisk) write(name string, call func() error) error {
	return d.do(func() error {
		if d.ailments.full.Load() > 0 {
			return &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
		}
		return call()
	})
}

// sync makes nothing durable until its time is up.
func (d *fusedDisk) sync(call func() error) error {
	d.ailments.syncs.Add(1)
	if a := d.ailments; a.brake.Applied() {
		a.stalls.begin()
		_ = a.brake.Wait(d.power.Off()) // only a power cut fails it, and do reports that
		a.stalls.end()
	}
	return d.do(call)
}

func (d *fusedDisk) Write(name string, pieces ...[]byte) error {
	return d.write(name, func() error { return d.Disk.Write(name, pieces...) })
}

func (d *fusedDisk) Append(name string, pieces ...[]byte) error {
	return d.write(name, func() error { return d.Disk.Append(name, pieces...) })
}

func (d *fusedDisk) Overwrite(name string, pieces ...[]byte) error {
	return d.write(name, func() error { return d.Disk.Overwrite(name, pieces...) })
}

func (d *fusedDisk) Rename(from, to string) error {
	return d.do(func() error { return d.Disk.Rename(from, to) })
}

func (d *fusedDisk) Remove(name string) error {
	return d.do(func() error { return d.Disk.Remove(name) })
}

func (d *fusedDisk) Sync(name string) error { return d.sync(func() error { return d.Disk.Sync(name) }) }
func (d *fusedDisk) SyncDir() error         { return d.sync(d.Disk.SyncDir) }

func (d *fusedDisk) Open(name string) (disk.File, error) {
	file := &fusedFile{disk: d, name: name}
	err := d.do(func() (err error) {
		if file.File, err = d.Disk.Open(name); err == nil {
			d.open.Store(file, nil)
		}
		return err
	})
	return file, err
}

// closeFiles does what the end of a process would.
func (d *fusedDisk) closeFiles() {
	for file := range d.open.Range {
		_ = file.(*fusedFile).Close() // it holds nothing that a close could lose
	}
}

type fusedFile struct {
	disk.File
	disk *fusedDisk
	name string
}

func (f *fusedFile) Close() error {
	if _, open := f.disk.open.LoadAndDelete(f); !open {
		return fs.ErrClosed
	}
	return f.File.Close()
}

func (f *fusedFile) Sync() error { return f.disk.sync(f.File.Sync) }

func (f *fusedFile) WriteAt(offset int, pieces ...[]byte) error {
	return f.disk.write(f.name, func() error { return f.File.WriteAt(offset, pieces...) })
}
