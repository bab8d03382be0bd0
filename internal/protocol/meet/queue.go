package meet

import (
	"slices"
	"time"

	"meshlock/internal/protocol/meet/greeting"
)

const (
	// Callers must leave the machine's other work one part of time for every restShare that they take.
	// While they owe more than maxRestOwed, Confirms wait and Calls are declined. So no denial waits long behind them.
	restShare, maxRestOwed = 16, 2 * time.Millisecond
	// Work for one caller that took over longestWork has mostly waited for the processor, which is no sign of a crowd.
	longestWork = 2 * time.Millisecond
	// Calls pass the machine's other work, and Confirms do not. So Calls are declined too while over maxUnread datagrams wait there.
	maxUnread = 128
	// maxQueued is a few seconds' Calls, and maxHeld bounds those that wait for a newer head.
	maxQueued, maxHeld = 8192, 1024
	// A Call that has waited for longestQueued is dropped, since its caller would give up before the contact was of use.
	longestQueued = 2500 * time.Millisecond
)

// A queue is the callers' work that a callee has put off.
type queue struct {
	// restUntil is when callers will have left the machine as much time as they owe it.
	restUntil time.Duration
	// confirms wait for that, in order.
	confirms []func()
	// calls were told that the machine is busy, and queued has their IDs. They are answered in order,
	// since of callers that only try again at random, some would stay unlucky for many times the queue's length.
	calls  []arrival
	queued map[greeting.ID]bool
	// dropped has those that waited too long, and droppedEarlier those of the generation before. Their callers are not queued again.
	dropped, droppedEarlier map[greeting.ID]bool
	// resting is set while a timer will serve them.
	resting bool

	// held were told that the machine is behind, oldest first.
	held []heldCall
	// asking is set while a timer will review them, which asks the depot again.
	asking bool
}

type heldCall struct {
	arrival
	caller greeting.Caller
	since  time.Duration
}

func (m *Meetings) enqueue(in arrival) {
	q, id := &m.queue, greeting.IDOf(in.call)
	if q.queued[id] || q.dropped[id] || q.droppedEarlier[id] || len(q.calls) >= maxQueued {
		return
	}
	if q.queued == nil {
		q.queued = map[greeting.ID]bool{}
	}
	q.calls, q.queued[id] = append(q.calls, in), true
}

func (q *queue) drop(id greeting.ID) {
	if q.dropped == nil || len(q.dropped) >= 2*maxQueued {
		q.droppedEarlier, q.dropped = q.dropped, map[greeting.ID]bool{}
	}
	q.dropped[id] = true
}

// hold keeps a Call until the machine has caught up with its caller. Without room, a later copy gets the Answer.
func (m *Meetings) hold(in arrival, caller greeting.Caller) {
	q, id := &m.queue, greeting.IDOf(in.call)
	if len(q.held) < maxHeld && !slices.ContainsFunc(q.held, func(h heldCall) bool { return greeting.IDOf(h.call) == id }) {
		q.held = append(q.held, heldCall{in, caller, m.Uptime()})
	}
	m.keepAsking()
}

func (m *Meetings) keepAsking() {
	if q := &m.queue; len(q.held) > 0 && !q.asking {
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
	for _, h := range m.queue.held {
		slots = append(slots, h.caller.Slot)
	}
	return slots
}

// reviewHeld queues the Calls that have nothing more to wait for.
func (m *Meetings) reviewHeld() {
	held := slices.DeleteFunc(m.queue.held, func(h heldCall) bool { return m.Uptime()-h.at >= longestQueued })
	m.queue.held = nil
	for _, h := range held {
		if h.waited = m.Uptime() - h.since; !m.cfg.Gate.Expects(h.caller, h.waited) && m.cfg.Gate.CatchesUp(h.caller.Slot, h.caller.Since) {
			m.queue.held = append(m.queue.held, h)
		} else {
			m.enqueue(h.arrival)
		}
	}
	m.serveWaiting()
}

// charge follows work for a caller that began at an uptime.
func (m *Meetings) charge(began time.Duration) {
	took := m.Uptime() - began
	m.queue.restUntil = max(m.queue.restUntil, began) + took + min(took, longestWork)/restShare
}

func (m *Meetings) owesRest() bool { return m.queue.restUntil-m.Uptime() > maxRestOwed }

func (m *Meetings) busy() bool { return m.full() || len(m.queue.calls) > 0 }

func (m *Meetings) full() bool {
	return m.owesRest() || len(m.queue.confirms) > 0 || m.unread.Load() > maxUnread || len(m.answers.recent) >= maxAnswers
}

// inTurn does a caller's work now, or after the machine has had its rest.
func (m *Meetings) inTurn(work func()) {
	m.queue.confirms = append(m.queue.confirms, work)
	m.serveWaiting()
}

// serveWaiting also runs for each new caller. The rest ends by the clock, so a timer that is late does not keep the machine busy.
func (m *Meetings) serveWaiting() {
	q := &m.queue
	for len(q.confirms) > 0 && !m.owesRest() {
		work := q.confirms[0]
		q.confirms = q.confirms[1:]
		work()
	}
	for len(q.calls) > 0 && !m.full() {
		next := q.calls[0]
		q.calls = q.calls[1:]
		delete(q.queued, greeting.IDOf(next.call))
		if m.Uptime()-next.at < longestQueued {
			m.serve(next, false)
		} else {
			q.drop(greeting.IDOf(next.call))
		}
	}
	if len(q.confirms)+len(q.calls) == 0 {
		q.confirms, q.calls, q.queued, q.dropped, q.droppedEarlier = nil, nil, nil, nil, nil
	} else if !q.resting {
		q.resting = true
		m.After(maxRestOwed, func() {
			q.resting = false
			m.serveWaiting()
		})
	}
}
