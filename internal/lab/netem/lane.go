package netem

import (
	"sync"
	"sync/atomic"
	"time"
)

// A gate is open unless something has cut it.
type gate struct {
	mu     sync.Mutex
	cuts   int
	healed atomic.Pointer[chan struct{}] // nil while open
}

func (g *gate) set(cut bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if cut {
		if g.cuts++; g.cuts == 1 {
			g.healed.Store(new(make(chan struct{})))
		}
	} else if g.cuts > 0 {
		if g.cuts--; g.cuts == 0 {
			close(*g.healed.Swap(nil))
		}
	}
}

// await waits until the gate is open. It reports false if stop came first.
func (g *gate) await(stop <-chan struct{}) bool {
	for healed := g.healed.Load(); healed != nil; healed = g.healed.Load() {
		select {
		case <-*healed:
		case <-stop:
			return false
		}
	}
	return true
}

// A lane is one direction of a link, shared by all that use it.
type lane struct {
	gates          []*gate
	delay          time.Duration
	bytesPerSecond float64 // 0 for no cap

	mu   sync.Mutex
	free time.Time // when all that was admitted has left
}

// packetOverhead is what the headers of IP and TCP add to a packet of packetBytes.
const packetOverhead, packetBytes = 52, 1448

// queueLimit is the most that a capped lane holds back. A packet that finds more is lost.
const queueLimit = 500 * time.Millisecond

// backlog is how long a packet would wait.
func (l *lane) backlog() time.Duration {
	if l.bytesPerSecond == 0 {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Until(l.free)
}

// admit books the lane for size bytes and returns when they will have left, unless its queue is full.
func (l *lane) admit(size int) (left time.Time, ok bool) {
	now := time.Now()
	if l.bytesPerSecond == 0 {
		return now, true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.free.Sub(now) > queueLimit {
		return now, false
	}
	if l.free.Before(now) {
		l.free = now
	}
	size += packetOverhead * (1 + (size-1)/packetBytes)
	l.free = l.free.Add(time.Duration(float64(size) / l.bytesPerSecond * float64(time.Second)))
	return l.free, true
}

// cut returns a channel that closes when a gate heals, or nil if all are open.
func (l *lane) cut() <-chan struct{} {
	for _, g := range l.gates {
		if healed := g.healed.Load(); healed != nil {
			return *healed
		}
	}
	return nil
}

// await waits until due and until the lane is open. It reports false if stop came first.
func (l *lane) await(due time.Time, stop <-chan struct{}) bool {
	if !sleep(time.Until(due), stop) {
		return false
	}
	for healed := l.cut(); healed != nil; healed = l.cut() {
		select {
		case <-healed:
		case <-stop:
			return false
		}
	}
	return true
}
