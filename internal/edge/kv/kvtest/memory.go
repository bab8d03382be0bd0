// Package kvtest has a store in memory for tests and simulations. It is the deterministic
// twin of kv.Disk, with crashes, old disks and faults on demand.
package kvtest

import (
	"bytes"
	"sync"

	"github.com/google/btree"

	"meshlock/internal/edge/kv"
)

// An Op is a step at which a Memory can fail.
type Op uint8

const (
	// OpRead is a Get or a Scan.
	OpRead Op = iota
	// OpWrite comes before a batch is applied: if it fails, the batch is lost.
	OpWrite
	// OpSync comes after a batch is durable: if it fails, the batch has landed
	// although Write reports an error.
	OpSync
)

type row struct{ key, value []byte }

// Memory is a Store that stands in for a disk. It outlives its owner: Crash
// makes it ready for the next one.
type Memory struct {
	mu      sync.Mutex
	rows    *btree.BTreeG[row]
	fault   func(Op) error
	wait    func()
	failure error
}

// NewMemory returns an empty store.
func NewMemory() *Memory {
	return &Memory{rows: btree.NewG(8, func(a, b row) bool { return bytes.Compare(a.key, b.key) < 0 })}
}

// Crash clears a failure, as a power cut and a new start would.
func (m *Memory) Crash() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failure = nil
}

// Clone returns a separate store that holds the same.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{rows: m.rows.Clone()}
}

// SetFault has fault decide the result of each later step. Nil ends the faults.
func (m *Memory) SetFault(fault func(Op) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = fault
}

// SetWait has each later write call wait first, to make a slow disk. Call it only between writes.
func (m *Memory) SetWait(wait func()) { m.wait = wait }

func (m *Memory) step(op Op) error {
	if m.failure == nil && m.fault != nil {
		m.failure = m.fault(op)
	}
	return m.failure
}

// Get implements Store.
func (m *Memory) Get(key []byte) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.step(OpRead); err != nil {
		return nil, err
	}
	found, ok := m.rows.Get(row{key: key})
	if !ok {
		return nil, kv.ErrNotFound
	}
	return bytes.Clone(found.value), nil
}

// Scan implements Store.
func (m *Memory) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	m.mu.Lock()
	err, rows := m.step(OpRead), m.rows.Clone() // visit may read the store
	m.mu.Unlock()
	if err != nil {
		return err
	}
	rows.AscendGreaterOrEqual(row{key: from}, func(r row) bool {
		return (to == nil || bytes.Compare(r.key, to) < 0) && visit(r.key, r.value)
	})
	return nil
}

// View implements Store.
func (m *Memory) View(read func(kv.Reader) error) error {
	m.mu.Lock()
	err, view := m.step(OpRead), &Memory{rows: m.rows.Clone()}
	m.mu.Unlock()
	if err != nil {
		return err
	}
	return read(view)
}

// Write implements Store.
func (m *Memory) Write(batch *kv.Batch) error {
	if m.wait != nil {
		m.wait()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.step(OpWrite); err != nil {
		return err
	}
	batch.Each(m.apply)
	return m.step(OpSync)
}

func (m *Memory) apply(key, value []byte, deleted bool) {
	if deleted {
		m.rows.Delete(row{key: key})
	} else {
		m.rows.ReplaceOrInsert(row{bytes.Clone(key), bytes.Clone(value)})
	}
}

// Close implements Store. It keeps the contents.
func (m *Memory) Close() error { return nil }
