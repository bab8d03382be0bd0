package host

import (
	"math"
	"time"
)

// A node takes denials first, then its ordinary events, which bring heads, and calls last.
// Denials and calls wait in lanes on either side of the ordinary queue. No kind can starve another.

const (
	// Denials may keep the other events waiting for longestRush, and from then on for rushShare times as long as those take.
	longestRush = 100 * time.Millisecond
	rushShare   = 3
	// After a round of ordinary events, calls may keep the next round waiting for this part of that round's time.
	callsShare = 2
)

// A fifo is a lane of events, under Host.mu.
type fifo struct {
	events []event
	taken  int
	// datagrams counts those among the events.
	datagrams int
}

func (q *fifo) len() int { return len(q.events) - q.taken }

func (q *fifo) add(e event) {
	if q.taken > len(q.events)/2 {
		kept := copy(q.events, q.events[q.taken:])
		clear(q.events[kept:])
		q.events, q.taken = q.events[:kept], 0
	}
	if q.events = append(q.events, e); e.datagram != nil {
		q.datagrams++
	}
}

func (q *fifo) take() (e event) {
	e, q.events[q.taken] = q.events[q.taken], event{}
	if q.taken++; e.datagram != nil {
		q.datagrams--
	}
	if q.len() == 0 && cap(q.events) > keptEvents {
		*q = fifo{}
	}
	return e
}

// PostFirst implements node.Env.
func (h *Host) PostFirst(f func()) { h.post(&h.first, f) }

// PostLast implements node.Env.
func (h *Host) PostLast(f func()) { h.post(&h.last, f) }

func (h *Host) post(lane *fifo, f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.addLocked(lane, event{call: f})
}

// addLocked queues an event in a lane, or with the ordinary ones if that is nil.
func (h *Host) addLocked(lane *fifo, e event) {
	if h.err != nil && !e.final {
		return
	}
	if e.at == 0 {
		e.at = h.Uptime()
	}
	if lane == nil {
		h.queue = append(h.queue, e)
	} else {
		lane.add(e)
		h.passing.Store(h.first.len()+h.arrived.len() > 0)
	}
	if lane == &h.arrived { // it keeps a place, so that later posts come after it
		h.queue = append(h.queue, event{})
	}
	if !h.running {
		h.running = true
		spawn(h.run)
	}
}

// letPass comes before each ordinary message or call. It handles the denials that wait, and one other datagram.
func (h *Host) letPass() {
	if !h.passing.Load() {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.rushLocked(); h.arrived.len() > 0 {
		h.handleNextLocked(&h.arrived)
		h.rushLocked()
	}
}

// rushLocked handles denials, for as long as they may keep other events waiting.
func (h *Host) rushLocked() {
	if h.first.len() > 0 {
		began := h.Uptime()
		h.rushed, h.rushedAt = max(0, h.rushed-rushShare*(began-h.rushedAt)), began
		if !h.busy && len(h.queue)+h.last.len() == 0 && h.waiting.empty() {
			h.rushed = 0
		}
		for h.first.len() > 0 && h.rushed+h.rushedAt-began < longestRush {
			h.handleNextLocked(&h.first)
			h.rushedAt = h.Uptime()
		}
		h.rushed += h.rushedAt - began
	}
	h.passing.Store(h.first.len()+h.arrived.len() > 0)
}

// serveCallsLocked handles at least one event of the last lane, and goes on until an uptime.
func (h *Host) serveCallsLocked(until time.Duration) {
	for more := true; more && h.last.len() > 0; more = h.Uptime() < until {
		if h.rushLocked(); h.last.len() > 0 { // unless that has ended the node
			h.handleNextLocked(&h.last)
		}
	}
}

// handleNextLocked lets go of the lock meanwhile.
func (h *Host) handleNextLocked(lane *fifo) {
	e := [...]event{lane.take()}
	defer h.intake.release(e[:])
	h.mu.Unlock()
	defer h.mu.Lock()
	h.handle(&e[0], math.MaxInt64, func() {})
}
