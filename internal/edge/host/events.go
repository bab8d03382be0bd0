package host

import (
	"math"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// An event is a call to make, or a link's messages to deliver. A link's events keep their order.
type event struct {
	call func()
	last bool // the one call that is made after the node has ended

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
		if h.running = len(h.queue) > 0; h.running {
			spawn(h.run)
		}
	}()
	f()
	h.writeHeld()
	return true
}

// run handles events until there are none.
func (h *Host) run() {
	for round, more := h.nextRound(nil); more; round, more = h.nextRound(round) {
		until := h.Uptime() + slice
		for i := range round {
			e := &round[i]
			if e.link == nil || !e.link.accepted {
				h.handle(e, math.MaxInt64)
			} else if now := h.Uptime(); h.waiting.has(e.link, now) || now > until || !h.handle(e, until) {
				h.waiting.add(*e, now)
				*e = event{}
			}
		}
		round, h.lent = h.takeTurns(round), nil
	}
}

// handle does an event, or as many of its messages as it can until an uptime, and at least one.
// It reports whether the event is finished.
func (h *Host) handle(e *event, until time.Duration) bool {
	if e.call != nil && (e.last || !h.ended.Load()) {
		e.call()
		h.writeHeld()
	}
	for len(e.messages) > 0 && e.link.handler != nil && !h.ended.Load() {
		h.asker = e.link
		e.link.handler.Received(e.link, e.messages[0])
		h.asker = nil
		h.writeHeld()
		if e.messages = e.messages[1:]; len(e.messages) > 0 && h.Uptime() > until {
			return false
		}
	}
	e.messages = nil
	return true
}

// nextRound settles finished events and takes everything that has queued.
func (h *Host) nextRound(finished []event) (round []event, more bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.intake.release(finished)
	round, h.queue = h.queue, nil
	before := h.lobby.ahead
	if h.lobby.ahead = len(h.waiting.newcomers); h.lobby.ahead < before && !h.lobby.empty() {
		spawn(h.usher)
	}
	h.running = round != nil || !h.waiting.empty()
	return round, h.running
}

type timer struct {
	host    *Host
	pending *time.Timer
	call    func() // nil once stopped; belongs to callbacks
}

// After implements node.Env.
func (h *Host) After(d time.Duration, f func()) node.Timer {
	t := &timer{host: h, call: f}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err == nil {
		t.pending = time.AfterFunc(d, t.expire)
		h.timers[t] = struct{}{}
	}
	return t
}

func (t *timer) expire() {
	t.host.mu.Lock()
	defer t.host.mu.Unlock()
	delete(t.host.timers, t)
	t.host.enqueueLocked(event{call: func() {
		if t.call != nil {
			t.call()
		}
	}})
}

func (t *timer) Stop() {
	t.call = nil
	t.host.mu.Lock()
	defer t.host.mu.Unlock()
	if _, ok := t.host.timers[t]; ok {
		t.pending.Stop()
		delete(t.host.timers, t)
	}
}
