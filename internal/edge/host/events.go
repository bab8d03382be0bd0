package host

import (
	"math"
	"time"

	"meshlock/internal/protocol/wire"
)

// An event is a call to make, a timer that is due, or a link's messages to deliver. A link's events keep their order.
type event struct {
	call  func()
	timer *timer
	last  bool // the one call that is made after the node has ended

	link     *link
	messages []wire.Message
	cost     int
}

// Post implements node.Env.
func (h *Host) Post(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.enqueueLocked(event{call: f})
}

func (h *Host) enqueueLocked(e event) {
	if h.err != nil && !e.last {
		return
	}
	h.queue = append(h.queue, e)
	if !h.running {
		h.running = true
		spawn(h.run)
	}
}

// runHereLocked queues an event. If the node is idle, the calling goroutine runs the loop for a moment,
// which saves waking another. It returns with the lock held again.
func (h *Host) runHereLocked(e event) {
	if h.borrowLoopLocked() {
		defer h.runBorrowedLocked()
	}
	h.enqueueLocked(e)
}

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
	for len(h.queue) > 0 || !h.waiting.empty() {
		now := h.Uptime()
		if now >= until {
			spawn(h.run)
			return
		}
		round := h.queue
		h.queue, h.spare = h.spare, nil
		h.usherLocked()
		round = h.runRound(round, now+slice)
		h.intake.release(round)
		if cap(round) <= keptEvents {
			clear(round)
			h.spare = round[:0]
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
			h.handle(e, math.MaxInt64)
		} else if now := h.Uptime(); h.waiting.has(e.link, now) || now > until || !h.handle(e, until) {
			h.waiting.add(*e, now)
			*e = event{}
		}
	}
	finished, h.lent = h.takeTurns(round), nil
	return finished
}

// handle does an event, or as many of its messages as it can until an uptime, and at least one.
// It reports whether the event is finished. A datagram that waits goes first, so a denial does not queue behind blocks.
func (h *Host) handle(e *event, until time.Duration) bool {
	if step := h.config.Step; step != nil {
		defer step()()
	}
	defer h.writeHeld()
	h.handleProbe()
	if e.call != nil && (e.last || !h.ended.Load()) {
		e.call()
	}
	if e.timer != nil && e.timer.call != nil && !h.ended.Load() {
		e.timer.call()
	}
	for len(e.messages) > 0 && e.link.handler != nil && !h.ended.Load() {
		h.asker = e.link
		e.link.handler.Received(e.link, e.messages[0])
		h.asker = nil
		if e.messages = e.messages[1:]; len(e.messages) > 0 && h.Uptime() > until {
			return false
		}
	}
	e.messages = nil
	return true
}

// usherLocked lets more greetings in once fewer new links wait for the node.
func (h *Host) usherLocked() {
	before := h.lobby.ahead
	h.lobby.ahead = len(h.waiting.newcomers)
	if h.lobby.ahead < before && !h.lobby.empty() {
		spawn(h.usher)
	}
}
