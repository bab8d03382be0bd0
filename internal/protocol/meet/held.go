package meet

import (
	"slices"
	"time"

	"meshlock/internal/protocol/meet/greeting"
)

// maxHeld bounds the Calls that wait for a newer head.
const maxHeld = 1024

// behind has the Calls that were told that the machine is behind.
type behind struct {
	// held has the oldest first.
	held []heldCall
	// asking is set while a timer will review them, which asks the depot again.
	asking bool
}

type heldCall struct {
	arrival
	caller greeting.Caller
	since  time.Duration
}

func (q *behind) holds(id greeting.ID) bool {
	return slices.ContainsFunc(q.held, func(h heldCall) bool { return greeting.IDOf(h.call) == id })
}

// hold keeps a Call until the machine has caught up with its caller. Without room, a later copy gets the Answer.
func (m *Meetings) hold(in arrival, caller greeting.Caller) {
	if q := &m.behind; len(q.held) < maxHeld && !q.holds(greeting.IDOf(in.call)) {
		q.held = append(q.held, heldCall{in, caller, m.Uptime()})
	}
	m.keepAsking()
}

func (m *Meetings) keepAsking() {
	if q := &m.behind; len(q.held) > 0 && !q.asking {
		q.asking = true
		m.After(resendAfter, func() {
			q.asking = false
			m.reviewHeld()
			m.keepAsking()
		})
	}
}

// Awaited returns the slots of the callers that wait for the machine to catch up.
func (m *Meetings) Awaited() (slots []uint32) {
	for _, h := range m.behind.held {
		slots = append(slots, h.caller.Slot)
	}
	return slots
}

// reviewHeld queues the Calls that have nothing more to wait for.
func (m *Meetings) reviewHeld() {
	held := slices.DeleteFunc(m.behind.held, func(h heldCall) bool { return m.Uptime()-h.at >= longestQueued })
	m.behind.held = nil
	for _, h := range held {
		if h.waited = m.Uptime() - h.since; !m.cfg.Gate.Expects(h.caller, h.waited) && m.cfg.Gate.CatchesUp(h.caller.Slot, h.caller.Since) {
			m.behind.held = append(m.behind.held, h)
		} else {
			m.queue.calls.add(h.arrival, m.Uptime())
		}
	}
	m.serveWaiting()
}
