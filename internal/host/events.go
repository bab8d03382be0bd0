package host

import (
	"runtime"
	"sync/atomic"
	"time"

	"meshlock/internal/node"
	"meshlock/internal/wire"
)

// An event is a call to make, or a link's messages to deliver.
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

// run handles events until there are none.
func (h *Host) run() {
	var round []event
	for {
		if round = h.nextRound(round); round == nil {
			return
		}
		for i := range round {
			switch e := &round[i]; {
			case e.link != nil:
				e.link.deliver(e.messages)
				e.messages = nil
			case e.last || !h.ended.Load():
				e.call()
			}
		}
	}
}

// nextRound settles a finished round and takes everything that has queued.
func (h *Host) nextRound(finished []event) []event {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.intake.release(finished)
	round := h.queue
	h.queue = nil
	h.running = round != nil
	return round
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

// Callbacks, handshakes and writes need deep stacks. All Hosts share a few
// goroutines whose stacks have already grown, so those that wait on sockets
// stay small.
var (
	handOver   = make(chan func())
	idleCount  atomic.Int32
	idleWanted = int32(8 * runtime.GOMAXPROCS(0))
)

// spawn is a go statement that prefers an idle goroutine.
func spawn(task func()) {
	select {
	case handOver <- task:
	default:
		go work(task)
	}
}

func work(task func()) {
	for {
		task()
		if idleCount.Add(1) > idleWanted {
			idleCount.Add(-1)
			return
		}
		task = <-handOver
		idleCount.Add(-1)
	}
}
