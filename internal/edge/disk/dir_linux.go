package disk

import (
	"io/fs"
	"runtime"
	"syscall"
)

func (f realFile) Sync() error {
	defer runtime.KeepAlive(f.File)
	if err := syscall.Fdatasync(int(f.Fd())); err != nil {
		return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return nil
}
