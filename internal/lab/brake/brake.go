// Package brake delays, hangs or fails the syncs of a disk from outside the
// program that makes them.
//
//	var b brake.Brake
//	err := b.Start(exec.Command("meshlock", "agent", "run"))
//	release := b.Slow(500 * time.Millisecond)
//
// The child runs unchanged, and nobody needs root. Linux 5.8 or later hands each
// of its syncs to this process, which decides when the call goes on.
package brake

import (
	"errors"
	"math"
	"sync"
	"syscall"
	"time"
)

// ErrStopped is what Wait returns when it is called off.
var ErrStopped = errors.New("the sync was called off")

// A Brake holds the faults on one disk. They may overlap, and the longest delay
// counts. It is safe for concurrent use, and its zero value lets every sync pass.
type Brake struct {
	mu      sync.Mutex
	faults  map[*fault]bool
	changed chan struct{} // closed when a fault begins or ends
}

type fault struct {
	delay   time.Duration
	failure syscall.Errno
}

// Slow makes each sync take that much longer. Releasing it also frees those that wait.
func (b *Brake) Slow(delay time.Duration) (release func()) { return b.apply(&fault{delay: delay}) }

// Hang holds every sync until it is released.
func (b *Brake) Hang() (release func()) { return b.Slow(math.MaxInt64) }

// Fail makes each sync return an error, such as syscall.EIO, and sync nothing.
func (b *Brake) Fail(failure syscall.Errno) (release func()) {
	return b.apply(&fault{failure: failure})
}

func (b *Brake) apply(f *fault) (release func()) {
	b.change(func() { b.faults[f] = true })
	return func() { b.change(func() { delete(b.faults, f) }) }
}

func (b *Brake) change(edit func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.faults == nil {
		b.faults = map[*fault]bool{}
	} else {
		close(b.changed)
	}
	b.changed = make(chan struct{})
	edit()
}

// worst sums up the faults in force.
func (b *Brake) worst() (all fault, changed <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for f := range b.faults {
		all = fault{max(all.delay, f.delay), max(all.failure, f.failure)}
	}
	return all, b.changed
}

// Applied reports whether a fault is in force.
func (b *Brake) Applied() bool {
	all, _ := b.worst()
	return all != fault{}
}

// Wait is what a disk inside this process calls before each sync. It returns
// when the sync may go on, or with the error that the sync is to give.
func (b *Brake) Wait(stop <-chan struct{}) error {
	for began := time.Now(); ; {
		all, changed := b.worst()
		left := all.delay - time.Since(began)
		if left <= 0 && all.failure != 0 {
			return all.failure
		} else if left <= 0 {
			return nil
		}
		select {
		case <-time.After(left):
		case <-changed:
		case <-stop:
			return ErrStopped
		}
	}
}
