package disk

import (
	"bytes"
	"context"
	"os"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// Detached is a Disk whose writes hold none of the process's ports, devices or lock files.
//
// The kernel cannot end a thread in a write that hangs, and that thread keeps its table of descriptors open. If the
// table were the process's own, a killed agent would keep its ports until the disk answered, and no other could start.
// So each write runs on a thread that has a table to itself. That table keeps the process's open directories, so
// a lock on one lasts for exactly as long as a write may still land. Call Close to end the threads.
type Detached struct {
	Disk

	mu   sync.Mutex
	idle []thread
	// closed ends with Close.
	closed context.Context
	close  context.CancelFunc
}

// Detach returns a disk that writes to another.
func Detach(d Disk) *Detached {
	detached := &Detached{Disk: d}
	detached.closed, detached.close = context.WithCancel(context.Background())
	return detached
}

// A thread runs the functions that it is sent. A descriptor that one of them opens means nothing on any other thread.
type thread chan func()

func startThread() thread {
	t := make(thread)
	go t.serve(make(chan struct{}))
	return t
}

// serve never unlocks a thread that it has detached, so that thread ends with it.
func (t thread) serve(locked chan<- struct{}) {
	runtime.LockOSThread()
	if unix.Gettid() == unix.Getpid() { // the first thread stands for the process in /proc, and never ends
		defer runtime.UnlockOSThread()
		other := make(chan struct{})
		go t.serve(other)
		<-other
		return
	}
	close(locked)
	detachDescriptors()
	for call := range t {
		call()
	}
}

// detachDescriptors gives the calling thread its own table, without the descriptors that would keep another agent from
// starting. Where the kernel refuses, as in some containers, the table stays shared.
func detachDescriptors() {
	if _, err := os.ReadFile("/proc/thread-self/comm"); err != nil || unix.Unshare(unix.CLONE_FILES) != nil { // the read makes the poller, if there is none yet
		return
	}
	open, _ := os.ReadDir("/proc/thread-self/fd") // what is not listed stays open, which costs only this protection
	for _, entry := range open {
		fd, _ := strconv.Atoi(entry.Name())
		if fd > unix.Stderr && isExclusive(fd) {
			_ = unix.Close(fd) // the process still has it
		}
	}
}

// isExclusive reports whether a descriptor is a socket, a device, a pipe or a locked file. All others stay
// open, because Go's runtime and library use some of them on any thread, such as the poller's.
func isExclusive(fd int) bool {
	var file unix.Stat_t
	if unix.Fstat(fd, &file) != nil {
		return false
	}
	switch file.Mode & unix.S_IFMT {
	case unix.S_IFSOCK, unix.S_IFCHR, unix.S_IFIFO:
		return true
	case unix.S_IFREG:
		info, _ := os.ReadFile("/proc/thread-self/fdinfo/" + strconv.Itoa(fd))
		return bytes.Contains(info, []byte("\nlock:"))
	default:
		return false
	}
}

func (t thread) run(call func() error) error {
	done := make(chan error, 1)
	t <- func() { done <- call() }
	return <-done
}

func (d *Detached) take() thread {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.idle) == 0 {
		return startThread()
	}
	t := d.idle[len(d.idle)-1]
	d.idle = d.idle[:len(d.idle)-1]
	return t
}

func (d *Detached) giveBack(t thread) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed.Err() != nil {
		close(t)
	} else {
		d.idle = append(d.idle, t)
	}
}

// Close closes the open files, and ends each thread once it is idle. It does not wait for that.
func (d *Detached) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, t := range d.idle {
		close(t)
	}
	d.idle = nil
	d.close()
}

func (d *Detached) do(call func() error) error {
	t := d.take()
	defer d.giveBack(t)
	return t.run(call)
}

// Write implements Disk.
func (d *Detached) Write(name string, pieces ...[]byte) error {
	return d.do(func() error { return d.Disk.Write(name, pieces...) })
}

// Append implements Disk.
func (d *Detached) Append(name string, pieces ...[]byte) error {
	return d.do(func() error { return d.Disk.Append(name, pieces...) })
}

// Overwrite implements Disk.
func (d *Detached) Overwrite(name string, pieces ...[]byte) error {
	return d.do(func() error { return d.Disk.Overwrite(name, pieces...) })
}

// Sync implements Disk.
func (d *Detached) Sync(name string) error { return d.do(func() error { return d.Disk.Sync(name) }) }

// Rename implements Disk.
func (d *Detached) Rename(from, to string) error {
	return d.do(func() error { return d.Disk.Rename(from, to) })
}

// Remove implements Disk.
func (d *Detached) Remove(name string) error {
	return d.do(func() error { return d.Disk.Remove(name) })
}

// SyncDir implements Disk.
func (d *Detached) SyncDir() error { return d.do(d.Disk.SyncDir) }

// Open implements Disk. The file never leaves the thread that has opened it. If it were dropped while open,
// the garbage collector would close its descriptor on another thread, where that number means another file.
func (d *Detached) Open(name string) (File, error) {
	f, opened := &detachedFile{calls: make(chan func(File)), ended: make(chan struct{})}, make(chan error)
	var closed context.Context
	closed, f.close = context.WithCancel(d.closed)
	go func() {
		defer close(f.ended)
		defer f.close()
		f.closeErr = d.do(func() error {
			file, err := d.Disk.Open(name)
			opened <- err
			if err != nil {
				return err
			}
			f.serve(closed, file)
			return file.Close()
		})
	}()
	if err := <-opened; err != nil {
		return nil, err
	}
	return f, nil
}

type detachedFile struct {
	calls chan func(File)
	close context.CancelFunc
	// ended is closed once the file is, and closeErr is set by then.
	ended    chan struct{}
	closeErr error
}

func (f *detachedFile) serve(closed context.Context, file File) {
	for {
		select {
		case call := <-f.calls:
			call(file)
		case <-closed.Done():
			return
		}
	}
}

func (f *detachedFile) do(call func(File) error) error {
	done := make(chan error, 1)
	select {
	case f.calls <- func(file File) { done <- call(file) }:
		return <-done
	case <-f.ended:
		return os.ErrClosed
	}
}

func (f *detachedFile) WriteAt(offset int, pieces ...[]byte) error {
	return f.do(func(file File) error { return file.WriteAt(offset, pieces...) })
}

func (f *detachedFile) Sync() error { return f.do(File.Sync) }

func (f *detachedFile) Close() error {
	f.close()
	<-f.ended
	return f.closeErr
}
