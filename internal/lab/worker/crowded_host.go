package worker

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/host"
	"meshlock/internal/protocol/node"
)

const (
	// urgentFor is how long a machine counts as awaited after a sign that somebody waits for it.
	urgentFor = 2 * time.Second
	// busyLinks is more links than a machine has unless many follow it or are calling it.
	busyLinks = 8
)

// A crowdedHost is a host whose posted work waits for its turn. One without turns has processors of its own.
type crowdedHost struct {
	*host.Host
	turns  *turns
	stalls *stalls

	// newcomer is set for a machine that joins in the run, for which its operator waits.
	newcomer    bool
	urgentUntil atomic.Int64 // an uptime
	// tracer belongs to callbacks.
	tracer tracer

	mu      sync.Mutex
	posted  []func()
	awaited bool // it stands in that queue
	light   bool // what is posted now needs no turn
}

func (h *crowdedHost) Post(work func()) {
	h.mu.Lock()
	if h.light || h.turns == nil {
		h.mu.Unlock()
		h.Host.Post(work)
		return
	}
	h.posted = append(h.posted, work)
	first := len(h.posted) == 1
	h.mu.Unlock()
	if h.newcomer || h.Uptime() < time.Duration(h.urgentUntil.Load()) || h.Stats().Links > busyLinks {
		h.moveUp()
	} else if first {
		h.turns.add(h, false)
	}
}

// postLight calls f, whose own posts verify no block and so take no turn.
func (h *crowdedHost) postLight(f func()) {
	mark := func(light bool) {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.light = light
	}
	h.Host.Post(func() {
		mark(true)
		f()
		mark(false)
	})
}

// hurry notes that somebody waits for this machine.
func (h *crowdedHost) hurry() {
	h.urgentUntil.Store(int64(h.Uptime() + urgentFor))
	h.moveUp()
}

// moveUp puts the host in the queue of the awaited. Its old place then finds nothing to do.
func (h *crowdedHost) moveUp() {
	h.mu.Lock()
	move := len(h.posted) > 0 && !h.awaited
	h.awaited = h.awaited || move
	h.mu.Unlock()
	if move {
		h.turns.add(h, true)
	}
}

// Dial hurries a machine that calls a server: it is joining, rotating or short of a source.
func (h *crowdedHost) Dial(address string, peer trust.PublicKey, handler node.Handler) node.Link {
	if peer != (trust.PublicKey{}) {
		h.hurry()
	}
	return h.Host.Dial(address, peer, tracedHandler{handler, &h.tracer})
}

func (h *crowdedHost) AcceptProbes(hear func(netip.AddrPort, []byte)) {
	h.Host.AcceptProbes(h.tracer.probes(hear))
}

func (h *crowdedHost) runPosted() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := 0; i < len(h.posted) && h.Err() == nil; i++ {
		work := h.posted[i]
		h.mu.Unlock()
		work()
		h.mu.Lock()
	}
	h.posted, h.awaited = nil, false
}

// After keeps a timer behind the work posted before it fired, as a host does.
// Else a machine would go looking for a block that it only has yet to verify.
func (h *crowdedHost) After(d time.Duration, f func()) node.Timer {
	t := new(crowdedTimer)
	call := func() {
		if !t.stopped {
			f()
		}
	}
	t.Timer = h.Host.After(d, func() {
		h.mu.Lock()
		waiting := len(h.posted) > 0
		if waiting {
			h.posted = append(h.posted, call)
		}
		h.mu.Unlock()
		if !waiting {
			call()
		}
	})
	return t
}

type crowdedTimer struct {
	node.Timer
	stopped bool
}

func (t *crowdedTimer) Stop() {
	t.stopped = true
	t.Timer.Stop()
}
