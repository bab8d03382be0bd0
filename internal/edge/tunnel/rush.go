package tunnel

import (
	"runtime"
	"time"
)

// A machine that takes on more callers than it can finish makes all of them late, and they then call again.
// Most of a caller's cost comes after AddPeer. So a peer counts as work in hand until its first packet has passed.

const (
	// In a rush, so many peers are in their first handshake.
	rushAt = 4
	// The responses to the peers in hand may be this much work for the processors. With the rest of their contacts, that is about twice as long.
	workInHand = 125 * time.Millisecond
	// usualResponse is about what a response takes on a core of its own.
	usualResponse = 500 * time.Microsecond
	// A peer that has sent nothing for so long may have no path, and keeps no other out.
	newcomerFor = silentAfter
)

func (t *Tunnel) inRush() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.engine != nil && len(t.opening)+len(t.leavingAt) >= rushAt
}

// Room returns how many more peers the Tunnel could get to their first packets soon, at the pace of the latest handshakes.
// It may be negative. AddPeer never waits, so whoever takes callers keeps to this.
func (t *Tunnel) Room() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	for first := t.newcomers.Front(); first != nil && time.Since(first.Value.(*route).added) >= newcomerFor; first = t.newcomers.Front() {
		leave(&t.newcomers, &first.Value.(*route).inNewcomers)
	}
	each := max(time.Duration(t.responseTime.Load()), usualResponse) / time.Duration(runtime.GOMAXPROCS(0))
	return 1 + int(workInHand/each) - t.records.len() - max(t.newcomers.Len(), t.responses.len())
}

// respondSoon answers an initiation in the background.
func (t *Tunnel) respondSoon(e *engine, to *initiation) {
	t.responses.add(func() {
		began := time.Now()
		e.respond(to)
		took := min(time.Since(began), 2*workInHand) // one stall must not turn callers away for long
		t.responseTime.Add((int64(took) - t.responseTime.Load()) / 32)
		runtime.Gosched() // packets and denials would otherwise wait for the scheduler's 10 ms
	})
}
