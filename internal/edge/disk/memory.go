package disk

import (
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"unique"
	"unsafe"
)

// Memory is a Disk that forgets, at a crash, whatever was not synced. Equal
// pieces are stored once in a process, so one host can hold a fleet's disks.
// It is safe for concurrent use, and its zero value is an empty disk.
type Memory struct {
	mu      sync.Mutex
	names   map[string]*file // as a running program sees them
	durable map[string]*file // as of the last SyncDir
	faults  faults
}

type file struct {
	written, synced contents
	overwritten     bool
}

// contents is only ever appended to, so copies of it can share memory.
type contents []unique.Handle[string]

func (c contents) size() (n int) {
	for _, piece := range c {
		n += len(piece.Value())
	}
	return n
}

func (c contents) bytes() []byte {
	data := make([]byte, 0, c.size())
	for _, piece := range c {
		data = append(data, piece.Value()...)
	}
	return data
}

func (c contents) with(pieces ...[]byte) contents {
	c = slices.Grow(c, len(pieces))
	for _, piece := range pieces {
		// Make copies a string before it keeps one, so this view does not escape.
		c = append(c, unique.Make(unsafe.String(unsafe.SliceData(piece), len(piece)))) //nolint:gosec // see above
	}
	return c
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
		f.written = nil
		return m.add(f, pieces)
	})
}

// Overwrite implements Disk. It needs room only to make the file longer.
func (m *Memory) Overwrite(name string, pieces ...[]byte) error {
	return m.do("overwrite", name, func() error {
		f, data := m.create(name), bytes.Join(pieces, nil)
		kept := f.written.bytes()
		n := copy(kept, data)
		f.written, f.overwritten = contents{}.with(kept), true
		if n == len(data) {
			return nil
		}
		return m.add(f, [][]byte{data[n:]})
	})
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
	return m.onFile("append", name, func(f *file) error { return m.add(f, pieces) })
}

// add writes as much as fits.
func (m *Memory) add(f *file, pieces [][]byte) error {
	if !m.faults.limited {
		f.written = f.written.with(pieces...)
		return nil
	}
	room := max(0, m.faults.capacity-m.size())
	for _, piece := range pieces {
		f.written = f.written.with(piece[:min(room, len(piece))])
		if room -= len(piece); room < 0 {
			return syscall.ENOSPC
		}
	}
	return nil
}

// Sync implements Disk.
func (m *Memory) Sync(name string) error {
	return m.onFile("sync", name, func(f *file) error {
		f.synced = slices.Clip(f.written)
		return nil
	})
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
// names or none of them, and the start of each file's new contents. What
// was written in place often survives whole.
func (m *Memory) CrashTorn(random *rand.Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	names := m.durable
	if random.IntN(2) == 0 {
		names = m.names
	}
	m.restore(names, func(f *file) contents {
		if slices.Equal(f.written, f.synced) || f.overwritten && random.IntN(2) == 0 {
			return f.written
		}
		data, safe := f.written.bytes(), 0
		if len(f.synced) <= len(f.written) && slices.Equal(f.written[:len(f.synced)], f.synced) {
			safe = f.synced.size()
		}
		return contents{}.with(data[:safe+random.IntN(len(data)-safe+1)])
	})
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
