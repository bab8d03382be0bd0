package kv

import (
	"bytes"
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

	// mu guards the flights and their changes against readers outside the loop.
	mu sync.Mutex
	// writing is on its way to the disk since began, and next follows it.
	writing, next *flight
	began         time.Duration
}

// A flight is what one write makes durable, and who waits for that.
type flight struct {
	changes *changes
	bytes   int
	waiters []waiter
	// due is set once the flight is to be written as soon as the disk is free.
	due bool
	// closing is the last function that Gather was given for this flight, or nil.
	closing func() *Batch
}

type waiter struct {
	topic string
	call  func()
}

// NewWriter takes over the writes to a store.
func NewWriter(loop Loop, store Store) *Writer {
	return &Writer{loop: loop, store: store}
}

// Put applies a batch. It is durable once a later Then is answered.
func (w *Writer) Put(batch *Batch) {
	if batch.Len() > 0 {
		w.Gather(batch, nil)
		w.Flush()
	}
}

// Write is Put, for those that take any Map.
func (w *Writer) Write(batch *Batch) error {
	w.Put(batch)
	return nil
}

// Gather applies a batch, and leaves it in memory until the next Put or Flush. Unless closing is nil, it is called
// just before that write begins, and gives the write's last changes. It takes the place of any earlier one.
func (w *Writer) Gather(batch *Batch, closing func() *Batch) {
	if batch.Len() == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.next == nil {
		w.next = &flight{changes: newChanges()}
	}
	if closing != nil {
		w.next.closing = closing
	}
	for _, c := range batch.changes {
		w.next.bytes += c.size()
		if replaced, found := w.next.changes.ReplaceOrInsert(order(&c)); found {
			w.next.bytes -= replaced.size()
		}
	}
}

// Flush has all that was gathered written as soon as the disk is free.
func (w *Writer) Flush() {
	if w.next == nil || w.next.due {
		return
	}
	w.next.due = true
	if w.writing == nil {
		w.loop.Post(w.write)
	}
}

// Gathering reports whether changes wait for a Put or a Flush.
func (w *Writer) Gathering() bool { return w.next != nil && !w.next.due }

func (w *Writer) write() {
	f := w.next
	if f.closing != nil {
		w.Gather(f.closing(), nil)
	}
	w.mu.Lock()
	w.writing, w.next, w.began = f, nil, w.loop.Uptime()
	w.mu.Unlock()
	var err error
	w.loop.Beside(func() {
		batch := Batch{changes: make([]change, 0, f.changes.Len())}
		f.changes.Ascend(func(c ordered) bool {
			batch.changes = append(batch.changes, *c.change)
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
	w.writing = nil
	w.mu.Unlock()
	if w.next != nil && w.next.due {
		w.write()
	}
}

// Then calls f once all that has been put is durable, which may be before it returns.
// Unless the topic is empty, f takes the place of one that waits for the same write on that topic,
// and does not hurry changes that were gathered.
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
	} else {
		w.Flush()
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
	if c, changed := w.unwritten(key); changed {
		return c.read()
	}
	return w.store.Get(key)
}

func (w *Writer) unwritten(key []byte) (c ordered, changed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, f := range []*flight{w.next, w.writing} {
		if f != nil && !changed {
			c, changed = f.changes.Get(order(&change{key: key}))
		}
	}
	return c, changed
}

// Scan implements Reader. It copies the changes in its range, since after a Clone each insertion would copy nodes of the tree.
func (w *Writer) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	within := func(all *changes) *changes {
		some := newChanges()
		all.AscendGreaterOrEqual(order(&change{key: from}), func(c ordered) bool {
			inRange := to == nil || bytes.Compare(c.key, to) < 0
			if inRange {
				some.ReplaceOrInsert(c)
			}
			return inRange
		})
		return some
	}
	return w.view(within, func(r Reader) error { return r.Scan(from, to, visit) })
}

// View implements Map.
func (w *Writer) View(read func(Reader) error) error { return w.view((*changes).Clone, read) }

// view holds the lock until the store's own view exists, so that this is no newer than the copies of the changes.
func (w *Writer) view(copyOf func(*changes) *changes, read func(Reader) error) error {
	w.mu.Lock()
	unlock := sync.OnceFunc(w.mu.Unlock)
	defer unlock()
	var layers []*changes
	for _, f := range []*flight{w.writing, w.next} {
		if f != nil {
			layers = append(layers, copyOf(f.changes))
		}
	}
	return w.store.View(func(rows Reader) error {
		unlock()
		for _, layer := range layers {
			rows = overlay{layer, rows}
		}
		return read(rows)
	})
}
