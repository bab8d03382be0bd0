package disk

import (
	"fmt"
	"sync"
	"syscall"
	"time"
)

// ErrHung reports a call that was given up. It may still take effect.
var ErrHung = fmt.Errorf("the disk does not answer: %w", syscall.EIO)

// Impatient is a Disk for a start, which must not wait for a disk that hangs. Until Relax, a call
// that may write is given up once all such calls have taken some time, and those that follow it fail at once. After Relax
// they wait for it, so that nothing overtakes it.
type Impatient struct {
	Disk
	Patience time.Duration
	// Barred fails every such call at once, even after Relax.
	Barred bool

	mu      sync.Mutex
	relaxed bool
	waited  time.Duration
	// last is closed once the last call before Relax has returned.
	last chan struct{}
}

// Relax follows the start.
func (d *Impatient) Relax() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.relaxed = true
}

// Do makes any call that may write to the same disk.
func (d *Impatient) Do(call func() error) error {
	if d.Barred {
		return ErrHung
	}
	d.mu.Lock()
	if last := d.last; d.relaxed {
		if d.mu.Unlock(); last != nil {
			<-last
		}
		return call()
	}
	defer d.mu.Unlock()
	if d.waited >= d.Patience {
		return ErrHung
	}
	defer func(began time.Time) { d.waited += time.Since(began) }(time.Now())
	var err error
	done := make(chan struct{})
	d.last = done
	go func() {
		defer close(done)
		err = call()
	}()
	select {
	case <-done:
		return err
	case <-time.After(d.Patience - d.waited):
		return ErrHung
	}
}

// Write implements Disk.
func (d *Impatient) Write(name string, pieces ...[]byte) error {
	return d.Do(func() error { return d.Disk.Write(name, pieces...) })
}

// Append implements Disk.
func (d *Impatient) Append(name string, pieces ...[]byte) error {
	return d.Do(func() error { return d.Disk.Append(name, pieces...) })
}

// Overwrite implements Disk.
func (d *Impatient) Overwrite(name string, pieces ...[]byte) error {
	return d.Do(func() error { return d.Disk.Overwrite(name, pieces...) })
}

// Sync implements Disk.
func (d *Impatient) Sync(name string) error { return d.Do(func() error { return d.Disk.Sync(name) }) }

// Rename implements Disk.
func (d *Impatient) Rename(from, to string) error {
	return d.Do(func() error { return d.Disk.Rename(from, to) })
}

// Remove implements Disk.
func (d *Impatient) Remove(name string) error {
	return d.Do(func() error { return d.Disk.Remove(name) })
}

// SyncDir implements Disk.
func (d *Impatient) SyncDir() error { return d.Do(d.Disk.SyncDir) }

// Open implements Disk.
func (d *Impatient) Open(name string) (File, error) {
	var file File
	if err := d.Do(func() (err error) { file, err = d.Disk.Open(name); return err }); err != nil {
		return nil, err
	}
	return impatientFile{file, d}, nil
}

type impatientFile struct {
	File
	disk *Impatient
}

func (f impatientFile) Sync() error  { return f.disk.Do(f.File.Sync) }
func (f impatientFile) Close() error { return f.disk.Do(f.File.Close) }

func (f impatientFile) WriteAt(offset int, pieces ...[]byte) error {
	return f.disk.Do(func() error { return f.File.WriteAt(offset, pieces...) })
}
