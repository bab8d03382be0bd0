package kvtest

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// BeforeEachWrite returns a file system that calls cut before each operation that changes files.
// The calls never overlap, and may use files.CrashClone to see what a power cut would leave.
func BeforeEachWrite(files *vfs.MemFS, cut func()) vfs.FS {
	guarded := &cloneable{MemFS: files}
	return errorfs.Wrap(guarded, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			guarded.cutting.Lock()
			defer guarded.cutting.Unlock()
			cut()
		}
		return nil
	}))
}

// A cloneable keeps three operations of pebble's MemFS apart from CrashClone. Each of them takes
// a read lock twice, so a CrashClone that asks for the write lock in between would deadlock.
type cloneable struct {
	*vfs.MemFS
	cutting sync.Mutex
}

func (c *cloneable) Link(old, name string) error {
	c.cutting.Lock()
	defer c.cutting.Unlock()
	return c.MemFS.Link(old, name)
}

func (c *cloneable) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.cutting.Lock()
	defer c.cutting.Unlock()
	return c.MemFS.ReuseForWrite(old, name, category)
}

func (c *cloneable) Lock(name string) (io.Closer, error) {
	c.cutting.Lock()
	defer c.cutting.Unlock()
	return c.MemFS.Lock(name)
}
