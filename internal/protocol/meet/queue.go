package meet

import (
	"net/netip"
	"time"

	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
)

const (
	// Callers must leave the machine's other work one part of time for every restShare that they take.
	// While they owe more than maxRestOwed, Calls and Confirms wait. So no denial waits long behind them.
	restShare, maxRestOwed = 16, 2 * time.Millisecond
	// longQueue is about a fiftieth of a second's Calls, and maxQueue a few seconds'.
	longQueue, maxQueue = 32, 8192
)

// A queue serves a machine's callers in order. Confirms go first, since each finishes a contact that has been paid for.
type queue struct {
	env             node.Env
	confirms, calls []func()
	waiting         map[waitingCall]bool
	// restUntil is when callers will have left the machine as much time as they owe it. Resting is set while a timer waits for that.
	restUntil time.Duration
	resting   bool
	// longUntil is about a round trip after the queue was last long, since the Calls that it has answered come back as Confirms.
	longUntil time.Duration
	// due is set while serveAfterProbes waits.
	due bool
}

// A waitingCall is in the queue once, however many copies come from the same caller or relay.
type waitingCall struct {
	id  greeting.ID
	way netip.AddrPort
}

// long reports whether a new caller is likely to wait, for its Answer or for the verdict on its Confirm.
func (q *queue) long() bool { return q.env.Uptime() < q.longUntil }

// measure follows each change of the queue's length.
func (q *queue) measure() {
	if len(q.confirms)+len(q.calls) >= longQueue {
		q.longUntil = q.env.Uptime() + resendAfter
	}
}

func (q *queue) addConfirm(work func()) {
	q.confirms = append(q.confirms, work)
	q.serve()
}

func (q *queue) addCall(call waitingCall, work func()) {
	if q.waiting == nil {
		q.waiting = map[waitingCall]bool{}
	}
	if !q.waiting[call] && len(q.calls) < maxQueue {
		q.waiting[call] = true
		q.calls = append(q.calls, func() {
			delete(q.waiting, call)
			work()
		})
		q.measure()
	}
}

// serveAfterProbes lets the datagrams that have already come go first. Their callers are then told in time if they must wait.
func (q *queue) serveAfterProbes() {
	if !q.due {
		q.due = true
		q.env.AfterProbes(func() {
			q.due = false
			q.serve()
		})
	}
}

// charge counts the time since an uptime against the callers.
func (q *queue) charge(began time.Duration) {
	took := q.env.Uptime() - began
	q.restUntil = max(q.restUntil, began) + took + took/restShare
}

func (q *queue) rest() {
	if !q.resting {
		q.resting = true
		q.env.After(maxRestOwed, func() {
			// The work that was queued before this timer has now run. So no flood of Calls keeps the machine resting.
			q.resting, q.restUntil = false, 0
			q.serve()
		})
	}
}

func (q *queue) serve() {
	for len(q.confirms)+len(q.calls) > 0 {
		q.measure()
		began := q.env.Uptime()
		if q.restUntil-began > maxRestOwed {
			q.rest()
			return
		}
		next := &q.calls
		if len(q.confirms) > 0 {
			next = &q.confirms
		}
		work := (*next)[0]
		(*next)[0], *next = nil, (*next)[1:]
		work()
		q.charge(began)
	}
	q.confirms, q.calls, q.waiting = nil, nil, nil
}
