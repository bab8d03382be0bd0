// Package disktest has a disk in memory for tests, simulations and the lab. It keeps exactly
// the guarantees of package disk and no more, and it can crash or fail on demand.
package disktest

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"meshlock/internal/edge/disk"
)

// Memory is a Disk that forgets, at a crash, whatever was not synced. Equal
// large pieces are stored once in a process, so one host can hold a fleet's disks.
// It is safe for concurrent use, and its zero value is an empty disk.
type Memory struct {
	mu      sync.Mutex
	names   map[string]*file // as a running program sees them
	durable map[string]*file // as of the last SyncDir
	faults  faults
}

type file struct {
	written, synced contents
	// next is what the next sync leaves, if a failed one has made that differ from what is read.
	next        *contents
	overwritten bool
}

func (f *file) syncable() contents {
	if f.next != nil {
		return *f.next
	}
	return f.written
}

// NewMemory returns an empty disk.
func NewMemory() *Memory { return new(Memory) }

// Read implements Disk.
func (m *Memory) Read(name string) (data []byte, err error) {
	err = m.onFile("read", name, func(f *file) error {
		data = f.written.bytes()
		return nil
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

// Write implements Disk.
func (m *Memory) Write(name string, pieces ...[]byte) error {
	return m.do("write", name, func() error {
		f := m.create(name)
		f.written, f.next = nil, nil
		return m.write(f, 0, pieces)
	})
}

// Overwrite implements Disk.
func (m *Memory) Overwrite(name string, pieces ...[]byte) error {
	return m.do("overwrite", name, func() error { return m.write(m.create(name), 0, pieces) })
}

func (m *Memory) create(name string) *file {
	if m.names == nil {
		m.names = map[string]*file{}
	}
	if m.names[name] == nil {
		m.names[name] = new(file)
	}
	return m.names[name]
}

// Append implements Disk.
func (m *Memory) Append(name string, pieces ...[]byte) error {
	return m.onFile("append", name, func(f *file) error { return m.write(f, f.written.size(), pieces) })
}

// write writes as much as fits. It needs room only to make the file longer.
func (m *Memory) write(f *file, offset int, pieces [][]byte) (err error) {
	data, size := contentsOf(pieces...), f.written.size()
	if m.faults.limited {
		if room := size + max(0, m.faults.capacity-m.size()) - offset; room < 0 {
			return syscall.ENOSPC
		} else if room < data.size() {
			data, _ = data.cut(room)
			err = syscall.ENOSPC
		}
	}
	if f.written = f.written.with(offset, data); f.next != nil {
		*f.next = f.next.with(offset, data)
	}
	f.overwritten = f.overwritten || offset < size
	return err
}

// Sync implements Disk. As on Linux, one that fails leaves the writes readable, and gives them up.
func (m *Memory) Sync(name string) error {
	err := m.onFile("sync", name, func(f *file) error {
		f.synced = slices.Clip(f.syncable())
		return nil
	})
	if err != nil && !errors.Is(err, ErrPowerOff) {
		m.mu.Lock()
		defer m.mu.Unlock()
		if f := m.names[name]; f != nil {
			f.next = new(f.synced)
		}
	}
	return err
}

// Open implements Disk.
func (m *Memory) Open(name string) (disk.File, error) {
	if err := m.onFile("open", name, func(*file) error { return nil }); err != nil {
		return nil, err
	}
	return memoryFile{m, name}, nil
}

type memoryFile struct {
	disk *Memory
	name string
}

func (f memoryFile) Sync() error { return f.disk.Sync(f.name) }
func (memoryFile) Close() error  { return nil }

func (f memoryFile) WriteAt(offset int, pieces ...[]byte) error {
	return f.disk.onFile("write", f.name, func(to *file) error { return f.disk.write(to, offset, pieces) })
}

// Rename implements Disk.
func (m *Memory) Rename(from, to string) error {
	return m.onFile("rename", from, func(f *file) error {
		delete(m.names, from)
		m.names[to] = f
		return nil
	})
}

// Remove implements Disk.
func (m *Memory) Remove(name string) error {
	return m.onFile("remove", name, func(*file) error {
		delete(m.names, name)
		return nil
	})
}

// SyncDir implements Disk.
func (m *Memory) SyncDir() error {
	return m.do("sync", ".", func() error {
		m.durable = maps.Clone(m.names)
		return nil
	})
}

func (m *Memory) onFile(op, name string, effect func(*file) error) error {
	return m.do(op, name, func() error {
		if m.names[name] == nil {
			return fs.ErrNotExist
		}
		return effect(m.names[name])
	})
}

// Size is the number of bytes in all files.
func (m *Memory) Size() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.size()
}

func (m *Memory) size() (n int) {
	for _, f := range m.names {
		n += f.written.size()
	}
	return n
}

// Clone returns the disk that a crash at this moment would leave, without its
// faults. It copies no contents.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	clone := NewMemory()
	clone.restore(m.durable, func(f *file) contents { return f.synced })
	return clone
}

// Crash drops all that was not synced, restores the power and cancels any
// fault that waits for its call. Stop the disk's user first.
func (m *Memory) Crash() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.restore(m.durable, func(f *file) contents { return f.synced })
}

// CrashTorn is Crash, but some of what was not synced survives: the changes of
// names or none of them, and the start of each file's new contents. What was
// written in place survives whole, or its start or its end does.
func (m *Memory) CrashTorn(random *rand.Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	names := m.durable
	if random.IntN(2) == 0 {
		names = m.names
	}
	m.restore(names, func(f *file) contents {
		next := f.syncable()
		if slices.Equal(next, f.synced) || f.overwritten && random.IntN(2) == 0 {
			return next
		} else if f.overwritten {
			return tornInPlace(f.synced, next, random)
		}
		safe := 0
		if len(f.synced) <= len(next) && slices.Equal(next[:len(f.synced)], f.synced) {
			safe = f.synced.size()
		}
		kept, _ := next.cut(safe + random.IntN(next.size()-safe+1))
		return kept
	})
}

// tornInPlace cuts somewhere among the bytes that differ.
func tornInPlace(old, next contents, random *rand.Rand) contents {
	was, is := old.bytes(), next.bytes()
	from, to := 0, len(is)
	for from < min(to, len(was)) && was[from] == is[from] {
		from++
	}
	for to > from && to <= len(was) && was[to-1] == is[to-1] {
		to--
	}
	at := from + random.IntN(to-from+1)
	start, end := next.cut(at)
	if random.IntN(2) == 0 {
		return old.with(0, start)
	}
	return old.with(at, end)
}

func (m *Memory) restore(names map[string]*file, survives func(*file) contents) {
	m.names = make(map[string]*file, len(names))
	for _, name := range slices.Sorted(maps.Keys(names)) {
		kept := slices.Clip(survives(names[name]))
		m.names[name] = &file{written: kept, synced: kept}
	}
	m.durable = maps.Clone(m.names)
	m.faults.powerOff, m.faults.next = false, nil
}
