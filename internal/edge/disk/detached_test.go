package disk_test

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"meshlock/internal/edge/disk"
)

// hanging is a disk whose Sync waits to be released.
type hanging struct {
	disk.Disk
	entered, release chan struct{}
}

func (d hanging) Sync(name string) error {
	close(d.entered)
	<-d.release
	return d.Disk.Sync(name)
}

func TestADetachedWriteHoldsTheFoldersLockButNoPort(t *testing.T) {
	dir := t.TempDir()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	lock := func() (*os.File, error) {
		folder, err := os.Open(dir)
		must(t, err)
		return folder, unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	held, err := lock()
	must(t, err)
	lockFile := func() (*os.File, error) {
		file, err := os.Create(filepath.Join(dir, "lock"))
		must(t, err)
		return file, unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	heldFile, err := lockFile()
	must(t, err)
	slow := hanging{disk.Dir(dir), make(chan struct{}), make(chan struct{})}
	d := disk.Detach(slow)
	defer d.Close()
	must(t, d.Write("file", []byte("text")))
	synced := make(chan error)
	go func() { synced <- d.Sync("file") }()
	<-slow.entered

	must(t, errors.Join(listener.Close(), held.Close(), heldFile.Close())) // as the kernel does for the other threads of a process that is killed
	again, err := net.Listen("tcp", listener.Addr().String())
	must(t, err)
	defer again.Close()
	nextFile, err := lockFile()
	must(t, errors.Join(err, nextFile.Close()))
	next, err := lock()
	must(t, next.Close())
	if !errors.Is(err, unix.EWOULDBLOCK) && unix.Unshare(0) == nil { // a container may refuse that call
		t.Errorf("locking the folder while a write may land: %v", err)
	}
	close(slow.release)
	must(t, <-synced)
}

func TestDetachedFilesCanBeWrittenSideBySide(t *testing.T) {
	d := disk.Detach(disk.Dir(t.TempDir()))
	defer d.Close()
	var writers sync.WaitGroup
	for _, name := range []string{"a", "b", "c", "d"} {
		writers.Go(func() {
			for range 20 {
				err := disk.Replace(d, name, []byte("..."))
				if file, openErr := d.Open(name); openErr == nil {
					err = errors.Join(err, disk.Put(file, 1, []byte(name)), file.Close())
				}
				if data, readErr := d.Read(name); err != nil || readErr != nil || string(data) != "."+name+"." {
					t.Errorf("%s holds %q: %v, %v", name, data, err, readErr)
				}
			}
		})
	}
	writers.Wait()
}

// dropping opens a file under a high number, which is sure to be one of a test's own in the process's table.
type dropping struct{ disk.Dir }

func (d dropping) Open(name string) (disk.File, error) {
	for range 10 {
		if _, err := unix.Dup(unix.Stderr); err != nil {
			return nil, err
		}
	}
	return d.Dir.Open(name)
}

func TestADetachedFileThatIsDroppedClosesNoOther(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	must(t, dir.Write("file"))
	var others []*os.File
	for range 20 { // the detached threads close these, and use their numbers again
		file, err := os.Open(os.DevNull)
		must(t, err)
		others = append(others, file)
	}
	d := disk.Detach(dropping{dir})
	_, err := d.Open("file")
	must(t, err)
	d.Close()
	for range 5 {
		runtime.GC()
		time.Sleep(10 * time.Millisecond)
	}
	for _, file := range others {
		must(t, file.Close())
	}
}

// BenchmarkPut writes and syncs a denial's worth in $TMPDIR, on the caller's thread and on a detached one.
func BenchmarkPut(b *testing.B) {
	dir := disk.Dir(b.TempDir())
	detached := disk.Detach(dir)
	defer detached.Close()
	for name, d := range map[string]disk.Disk{"plain": dir, "detached": detached} {
		b.Run(name, func(b *testing.B) {
			record := make([]byte, 128)
			if err := d.Write(name, record); err != nil {
				b.Fatal(err)
			}
			file, err := d.Open(name)
			for err == nil && b.Loop() {
				err = disk.Put(file, 0, record)
			}
			if err != nil || file.Close() != nil {
				b.Fatal(err)
			}
		})
	}
}
