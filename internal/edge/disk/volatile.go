package disk

import (
	"bytes"
	"io/fs"
	"sync"
)

// Volatile is a Disk whose files last as long as the process. Its syncs have nothing to do.
// It is safe for concurrent use, and its zero value is an empty disk.
type Volatile struct {
	mu    sync.Mutex
	files map[string][]byte
}

// with calls use on a file's contents, while it holds the lock. If create is set, a missing file counts as empty.
func (v *Volatile) with(name string, create bool, use func(data []byte)) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	data, exists := v.files[name]
	if !exists && !create {
		return &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	if v.files == nil {
		v.files = map[string][]byte{}
	}
	use(data)
	return nil
}

func (v *Volatile) writeAt(name string, create bool, offset int, pieces [][]byte) error {
	return v.with(name, create, func(data []byte) {
		joined := bytes.Join(pieces, nil)
		data = append(data, make([]byte, max(0, offset+len(joined)-len(data)))...)
		copy(data[offset:], joined)
		v.files[name] = data
	})
}

// Read implements Disk.
func (v *Volatile) Read(name string) (contents []byte, err error) {
	err = v.with(name, false, func(data []byte) { contents = bytes.Clone(data) })
	return contents, err
}

// Write implements Disk.
func (v *Volatile) Write(name string, pieces ...[]byte) error {
	return v.with(name, true, func([]byte) { v.files[name] = bytes.Join(pieces, nil) })
}

// Append implements Disk.
func (v *Volatile) Append(name string, pieces ...[]byte) error {
	return v.with(name, false, func(data []byte) { v.files[name] = append(data, bytes.Join(pieces, nil)...) })
}

// Overwrite implements Disk.
func (v *Volatile) Overwrite(name string, pieces ...[]byte) error {
	return v.writeAt(name, true, 0, pieces)
}

// Sync implements Disk.
func (v *Volatile) Sync(name string) error { return v.with(name, false, func([]byte) {}) }

// SyncDir implements Disk.
func (*Volatile) SyncDir() error { return nil }

// Rename implements Disk.
func (v *Volatile) Rename(from, to string) error {
	return v.with(from, false, func(data []byte) {
		delete(v.files, from)
		v.files[to] = data
	})
}

// Remove implements Disk.
func (v *Volatile) Remove(name string) error {
	return v.with(name, false, func([]byte) { delete(v.files, name) })
}

// Open implements Disk.
func (v *Volatile) Open(name string) (File, error) {
	if err := v.Sync(name); err != nil {
		return nil, err
	}
	return volatileFile{v, name}, nil
}

type volatileFile struct {
	disk *Volatile
	name string
}

func (volatileFile) Sync() error  { return nil }
func (volatileFile) Close() error { return nil }

func (f volatileFile) WriteAt(offset int, pieces ...[]byte) error {
	return f.disk.writeAt(f.name, false, offset, pieces)
}
