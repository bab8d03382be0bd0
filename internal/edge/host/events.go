package host

import (
	"math"
	"time"

	"meshlock/internal/protocol/wire"
)

// An event is a call to make, a timer that is due, a datagram, or a link's messages to deliver. A link's events keep their order, but for denials.
type event struct {
	at    time.Duration // see Arrived
	call  func()
	timer *timer
	final bool // the one call that is made after the node has ended

	datagram *datagram

	link     *link
	messages []wire.Message
	cost     int
}

// Post implements node.Env.
func (h *Host) Post(f func()) { h.post(nil, f) }

// Arrived implements node.Env.
func (h *Host) Arrived() time.Duration { return h.arrivedAt }

func (h *Host) enqueueLocked(e event) { h.addLocked(nil, e) }

// borrowLoopLocked reports whether the caller now has the loop, and so must call runBorrowedLocked.
func (h *Host) borrowLoopLocked() bool {
	if h.running || h.err != nil || !h.quick() {
		return false
	}
	h.running = true
	return true
}

// runBorrowedLocked hands a loop that stays busy to another goroutine, since this one has a socket to go back to.
func (h *Host) runBorrowedLocked() { h.runLocked(h.Uptime() + turn) }

// doAtOnce runs f on the caller's goroutine if the node is idle, and reports whether it did.
func (h *Host) doAtOnce(f func()) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.running || h.err != nil {
		return false
	}
	h.running = true
	h.mu.Unlock()
	defer func() {
		h.mu.Lock()
		h.runLocked(0)
	}()
	h.arrivedAt = h.Uptime()
	f()
	h.writeHeld()
	return true
}

func (h *Host) run() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.runLocked(math.MaxInt64)
}

// runLocked handles rounds of events until there are none. From some uptime on, it leaves them to another goroutine.
func (h *Host) runLocked(until time.Duration) {
	for len(h.queue)+h.first.len()+h.last.len() > 0 || !h.waiting.empty() {
		now := h.Uptime()
		if now >= until {
			spawn(h.run)
			return
		}
		h.rushLocked()
		now = h.Uptime()
		round := h.queue
		h.queue, h.spare = h.spare, nil
		h.usherLocked()
		h.busy = true
		round = h.runRound(round, now+slice)
		h.busy = false
		h.intake.release(round)
		if cap(round) <= keptEvents {
			clear(round)
			h.spare = round[:0]
		}
		if h.last.len() > 0 {
			end := h.Uptime()
			h.serveCallsLocked(end + (end-now)/callsShare)
		}
	}
	h.usherLocked()
	h.running = false
}

// keptEvents is the longest queue whose memory an idle Host keeps.
const keptEvents = 4

// runRound lets go of the lock meanwhile. It returns the events that it has finished.
func (h *Host) runRound(round []event, until time.Duration) (finished []event) {
	h.mu.Unlock()
	defer h.mu.Lock()
	for i := range round {
		e := &round[i]
		if e.link == nil || !e.link.accepted {
			h.handle(e, math.MaxInt64, h.letPass)
		} else if now := h.Uptime(); h.waiting.has(e.link, now) || now > until || !h.handle(e, until, h.letPass) {
			h.waiting.add(*e, now)
			*e = event{}
		}
	}
	finished, h.lent = h.takeTurns(round), nil
	return finished
}

// handle does an event, or as many of its messages as it can until an uptime, and at least one.
// It calls before ahead of each, and reports whether the event is finished.
func (h *Host) handle(e *event, until time.Duration, before func()) bool {
	defer h.writeHeld()
	for {
		before()
		if h.step(e); len(e.messages) == 0 {
			return true
		} else if until != math.MaxInt64 && h.Uptime() > until {
			return false
		}
	}
}

// step makes one callback.
func (h *Host) step(e *event) {
	if step := h.config.Step; step != nil {
		defer step()()
	}
	switch h.arrivedAt = e.at; {
	case h.ended.Load() && !e.final:
		e.messages = nil
	case e.call != nil:
		e.call()
	case e.datagram != nil:
		h.onProbe(e.datagram.from, e.datagram.data)
	case e.timer != nil:
		if e.timer.call != nil {
			e.timer.call()
		}
	case e.link == nil || e.link.handler == nil:
		e.messages = nil
	default:
		h.asker = e.link
		e.link.handler.Received(e.link, e.messages[0])
		h.asker, e.messages = nil, e.messages[1:]
	}
}

// usherLocked lets more greetings in once fewer new links wait for the node.
func (h *Host) usherLocked() {
	before := h.lobby.ahead
	h.lobby.ahead = len(h.waiting.newcomers)
	if h.lobby.ahead < before && !h.lobby.empty() {
		spawn(h.usher)
	}
}
