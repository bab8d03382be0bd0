package meet

import (
	"slices"
	"time"

	"meshlock/internal/protocol/meet/greeting"
)

// maxHeld bounds the Calls that wait for a newer head.
const maxHeld = 1024

// behind has the Calls that wait for the machine to catch up. Their callers are told that it is busy,
// and only once its depot has failed it that it is behind, which has them bring their proofs on links.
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
	said   greeting.Reason
}

func (q *behind) holds(id greeting.ID) bool { return q.index(id) >= 0 }

func (q *behind) index(id greeting.ID) int {
	return slices.IndexFunc(q.held, func(h heldCall) bool { return greeting.IDOf(h.call) == id })
}

// hold keeps a Call until the machine has caught up with its caller, and returns what to say meanwhile. Without room, a later copy gets the Answer.
func (m *Meetings) hold(in arrival, caller greeting.Caller) greeting.Reason {
	q, reason := &m.behind, greeting.Busy
	if m.cfg.Gate.Stranded(caller.Slot) {
		reason = greeting.Behind
	}
	if i := q.index(greeting.IDOf(in.call)); i >= 0 {
		h := &q.held[i]
		if h.said = reason; in.at-h.at >= resendAfter { // the caller is still there. Rings that come in a bunch show nothing.
			h.arrival = in
		}
	} else if len(q.held) < maxHeld {
		q.held = append(q.held, heldCall{in, caller, m.Uptime(), reason})
	}
	m.keepAsking()
	return reason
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

// reviewHeld queues the Calls that have nothing more to wait for, or whose callers are due another word.
func (m *Meetings) reviewHeld() {
	held := slices.DeleteFunc(m.behind.held, func(h heldCall) bool { return m.Uptime()-h.at >= longestQueued })
	m.behind.held = nil
	for _, h := range held {
		h.waited = m.Uptime() - h.since
		waits := !m.cfg.Gate.Expects(h.caller, h.waited) && m.cfg.Gate.CatchesUp(h.caller.Slot, h.caller.Since)
		if waits {
			m.behind.held = append(m.behind.held, h)
		}
		if !waits || m.cfg.Gate.Stranded(h.caller.Slot) && h.said != greeting.Behind {
			m.queue.calls.add(h.arrival, m.Uptime())
		}
	}
	m.serveWaiting()
}
