package kv

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A fuse stands between pebble and its file system. Pebble meets a failed write
// with a panic or an exit, often on a goroutine of its own, so it is never shown
// one. The first failure blows the fuse. From then on nothing reaches the disk,
// exactly as after a power cut, and pebble is told that all went well so that it
// can be closed. Disk looks at the fuse after every call and reports the truth.
type fuse struct {
	vfs.FS
	blown  atomic.Pointer[error]
	failed atomic.Pointer[func(error)]
	copies sync.Map // directories of checkpoints under way, whose errors pebble handles
}

func (f *fuse) blow(err error) {
	if err != nil {
		err = fmt.Errorf("storage failed: %w", err)
		if f.blown.CompareAndSwap(nil, &err) && f.failed.Load() != nil {
			(*f.failed.Load())(err)
		}
	}
}

func (f *fuse) failure() error {
	if err := f.blown.Load(); err != nil {
		return *err
	}
	return nil
}

// check blows the fuse on err, and returns the first failure.
func (f *fuse) check(err error) error {
	f.blow(err)
	return f.failure()
}

// exempt takes dir and what is in it out of the fuse's care, until
// the result is called.
func (f *fuse) exempt(dir string) (end func()) {
	f.copies.Store(dir, nil)
	return func() { f.copies.Delete(dir) }
}

func (f *fuse) isExempt(name string) (exempt bool) {
	f.copies.Range(func(dir, _ any) bool {
		exempt = strings.HasPrefix(name+"/", strings.TrimSuffix(dir.(string), "/")+"/")
		return !exempt
	})
	return exempt
}

// change makes one change to the disk, unless the fuse has blown.
func (f *fuse) change(name string, do func() error) error {
	if f.isExempt(name) {
		return do()
	}
	if f.failure() == nil {
		f.blow(do())
	}
	return nil
}

// writable opens a file that pebble will change.
func (f *fuse) writable(name string, open func() (vfs.File, error)) (vfs.File, error) {
	if f.isExempt(name) {
		return open()
	}
	if f.failure() == nil {
		file, err := open()
		if err == nil {
			return &fusedFile{file, f}, nil
		}
		f.blow(err)
	}
	nowhere, err := vfs.NewMem().Create("nowhere", vfs.WriteCategoryUnspecified)
	return &fusedFile{nowhere, f}, err
}

func (f *fuse) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.writable(name, func() (vfs.File, error) {
		if strings.HasPrefix(f.PathBase(name), "marker.") {
			// A marker names another file. Pebble syncs their directory only after
			// making both, so a power cut could leave a marker that names nothing.
			if err := f.syncDir(f.PathDir(name)); err != nil {
				return nil, err
			}
		}
		return f.FS.Create(name, category)
	})
}

func (f *fuse) syncDir(name string) error {
	dir, err := f.FS.OpenDir(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (f *fuse) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.writable(name, func() (vfs.File, error) { return f.FS.ReuseForWrite(old, name, category) })
}

func (f *fuse) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.writable(name, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

// OpenDir reports its own errors, which pebble handles. A failed sync of the
// directory blows the fuse.
func (f *fuse) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	if err != nil || f.isExempt(name) {
		return dir, err
	}
	return &fusedFile{dir, f}, nil
}

func (f *fuse) Rename(old, name string) error {
	return f.change(name, func() error { return f.FS.Rename(old, name) })
}

func (f *fuse) Remove(name string) error {
	return f.change(name, func() error {
		if err := f.FS.Remove(name); !os.IsNotExist(err) {
			return err
		}
		return nil
	})
}

func (f *fuse) RemoveAll(name string) error {
	return f.change(name, func() error { return f.FS.RemoveAll(name) })
}

// MkdirAll keeps the store private to its user.
func (f *fuse) MkdirAll(dir string, _ os.FileMode) error { return f.FS.MkdirAll(dir, 0o700) }

type fusedFile struct {
	vfs.File
	fuse *fuse
}

func (f *fusedFile) change(do func() error) error {
	if f.fuse.failure() == nil {
		f.fuse.blow(do())
	}
	return nil
}

func (f *fusedFile) Write(p []byte) (int, error) {
	return len(p), f.change(func() error { _, err := f.File.Write(p); return err })
}

func (f *fusedFile) WriteAt(p []byte, offset int64) (int, error) {
	return len(p), f.change(func() error { _, err := f.File.WriteAt(p, offset); return err })
}

func (f *fusedFile) Sync() error     { return f.change(f.File.Sync) }
func (f *fusedFile) SyncData() error { return f.change(f.File.SyncData) }

func (f *fusedFile) SyncTo(length int64) (full bool, err error) {
	err = f.change(func() (err error) { full, err = f.File.SyncTo(length); return err })
	return full, err
}

func (f *fusedFile) Close() error {
	f.fuse.blow(f.File.Close())
	return nil
}

// fuseLogger drops pebble's chatter, and turns its exits into failures.
type fuseLogger struct{ fuse *fuse }

func (fuseLogger) Infof(string, ...any)  {}
func (fuseLogger) Errorf(string, ...any) {}

func (l fuseLogger) Fatalf(format string, args ...any) { l.fuse.blow(fmt.Errorf(format, args...)) }
