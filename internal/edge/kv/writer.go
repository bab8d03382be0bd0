package kv

import (
	"slices"
	"sync"
	"time"
)

// A Loop is the event loop of a Writer's owner, as node.Env describes it.
type Loop interface {
	Uptime() time.Duration
	Post(f func())
	Beside(work, done func())
	Fail(err error)
}

// A Writer keeps a disk out of an event loop's way. Its writes can be read at once, and reach
// the store beside the loop. All that came during one write goes in the next, as one batch, so
// a crash leaves a prefix of them. A write that fails ends the loop.
//
// Only its reading methods may be called from outside the loop.
type Writer struct {
	loop  Loop
	store Store

	mu        sync.Mutex
	unwritten *changes

	// writing is on its way to the disk since began, and next follows it.
	writing, next *flight
	began         time.Duration
}

// A flight is what one write makes durable, and who waits for that.
type flight struct {
	changes *changes
	bytes   int
	waiters []waiter
}

type waiter struct {
	topic string
	call  func()
}

// NewWriter takes over the writes to a store.
func NewWriter(loop Loop, store Store) *Writer {
	return &Writer{loop: loop, store: store, unwritten: newChanges()}
}

// Put applies a batch. It is durable once a later Then is answered.
func (w *Writer) Put(batch *Batch) {
	if batch.Len() == 0 {
		return
	}
	if w.next == nil {
		if w.next = (&flight{changes: newChanges()}); w.writing == nil {
			w.loop.Post(w.write)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range batch.changes {
		w.unwritten.ReplaceOrInsert(c)
		replaced, _ := w.next.changes.ReplaceOrInsert(c)
		w.next.bytes += c.size() - replaced.size()
	}
}

// Write is Put, for those that take any Map.
func (w *Writer) Write(batch *Batch) error {
	w.Put(batch)
	return nil
}

func (w *Writer) write() {
	f := w.next
	w.writing, w.next, w.began = f, nil, w.loop.Uptime()
	var err error
	w.loop.Beside(func() {
		batch := Batch{changes: make([]change, 0, f.changes.Len())}
		f.changes.Ascend(func(c change) bool {
			batch.changes = append(batch.changes, c)
			return true
		})
		err = w.store.Write(&batch)
	}, func() {
		if err != nil {
			w.loop.Fail(err)
			return
		}
		w.written()
		for _, waiter := range f.waiters {
			waiter.call()
		}
	})
}

func (w *Writer) written() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.writing = nil; w.next == nil {
		w.unwritten = newChanges()
		return
	}
	w.unwritten = w.next.changes.Clone()
	w.write()
}

// Then calls f once all that has been put is durable, which may be before it returns.
// Unless the topic is empty, f takes the place of one that waits for the same write on that topic.
func (w *Writer) Then(topic string, f func()) {
	last := w.next
	if last == nil {
		last = w.writing
	}
	if last == nil {
		f()
		return
	}
	if topic != "" {
		last.waiters = slices.DeleteFunc(last.waiters, func(other waiter) bool { return other.topic == topic })
	}
	last.waiters = append(last.waiters, waiter{topic, f})
}

// Backlog is the bytes that wait behind the write that is under way.
func (w *Writer) Backlog() int {
	if w.next == nil {
		return 0
	}
	return w.next.bytes
}

// Stalled is how long the write that is under way has taken.
func (w *Writer) Stalled() time.Duration {
	if w.writing == nil {
		return 0
	}
	return w.loop.Uptime() - w.began
}

// Get implements Reader.
func (w *Writer) Get(key []byte) ([]byte, error) {
	w.mu.Lock()
	c, changed := w.unwritten.Get(change{key: key})
	w.mu.Unlock()
	if changed {
		return c.read()
	}
	return w.store.Get(key)
}

// Scan implements Reader.
func (w *Writer) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return w.View(func(r Reader) error { return r.Scan(from, to, visit) })
}

// View implements Map. The lock is held until the store's own view exists, so that this is no newer than the changes.
func (w *Writer) View(read func(Reader) error) error {
	w.mu.Lock()
	unlock := sync.OnceFunc(w.mu.Unlock)
	defer unlock()
	unwritten := w.unwritten.Clone()
	return w.store.View(func(under Reader) error {
		unlock()
		return read(overlay{unwritten, under})
	})
}
