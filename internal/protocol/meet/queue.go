package meet

import (
	"slices"
	"time"

	"meshlock/internal/protocol/circuit"
)

const (
	// Callers get a turn of this length, and then wait behind the machine's other work. So no denial waits long behind them.
	turn = 2 * time.Millisecond
	// Once a caller has waited for overloadedAfter, the machine does little for peers that may have gone.
	overloadedAfter = time.Second
	// An Answer is cheap beside its Confirm. So for one round trip only maxAwaited go out, whose Confirms all fit in the tunnel's queue.
	maxAwaited = 768
	// Once the oldest Call has waited for busyAfter, new ones are told that the machine is busy. In a shorter queue the Answer comes before the caller tries again.
	busyAfter = resendAfter / 4
)

// A queue is the callers' work that a callee has yet to do. All of its arithmetic is done from here, so taking a datagram or a ring costs next to nothing.
// Confirms go first, since they end work that has been paid for. New Calls come next.
type queue struct {
	confirms waitingConfirms
	calls    newCalls
	// repeats are Calls that have had a reply, and now want one through another relay. They get only the time that is left over.
	repeats waitingCalls

	// awaited counts the Answers since awaitedSince, less the Confirms. Waking is set while a timer will look for room again.
	awaited      int
	awaitedSince time.Duration
	waking       bool

	// spent is how much of their turn the callers have had. Yielding is set from its end until the next.
	spent    time.Duration
	yielding bool
	batcher  circuit.Batcher
}

// Spares reports whether the machine has time to check a ring's signature. A busy one has callers enough without that ring.
func (m *Meetings) Spares() bool { return !m.busy() }

// Overloaded reports whether callers have long been waiting for the processor.
func (m *Meetings) Overloaded() bool { return m.queue.calls.longestWait(m.Uptime()) >= overloadedAfter }

func (m *Meetings) busy() bool { return m.queue.calls.longestWait(m.Uptime()) >= busyAfter }

// serveWaiting works until the callers' turn is over, or nothing is left that may be served.
func (m *Meetings) serveWaiting() {
	q := &m.queue
	for !q.yielding {
		began := m.Uptime()
		served := m.serveBatch(q.batcher.Size(turn - q.spent))
		if served == 0 {
			break
		}
		took := m.Uptime() - began
		q.batcher.Note(served, took)
		if q.spent += took; q.spent >= turn {
			q.yielding = true
			m.PostLast(func() {
				q.yielding, q.spent = false, 0
				m.serveWaiting()
			})
		}
	}
}

// serveBatch returns how many it has served.
func (m *Meetings) serveBatch(most int) int {
	q := &m.queue
	if batch := q.confirms.take(most); len(batch) > 0 {
		q.awaited = max(0, q.awaited-len(batch))
		m.serveConfirms(batch)
		return len(batch)
	}
	batch := m.nextCalls(q.calls.next, min(most, m.roomForAnswers()))
	if len(batch) == 0 && !m.busy() {
		batch = m.nextCalls(q.repeats.next, 1)
	}
	m.serveCalls(batch)
	return len(batch)
}

// nextCalls picks one copy of each: the one that came directly, whose reply needs no seal, or else the latest. Its others become repeats.
func (m *Meetings) nextCalls(next func(now time.Duration) []arrival, most int) (batch []arrival) {
	for now := m.Uptime(); len(batch) < most; {
		copies := next(now)
		if len(copies) == 0 {
			break
		}
		best := slices.IndexFunc(copies, func(in arrival) bool { return in.ring == nil })
		if best < 0 {
			best = len(copies) - 1
		}
		batch = append(batch, copies[best])
		for _, other := range slices.Delete(copies, best, best+1) {
			m.queue.repeats.add(other, now)
		}
	}
	return batch
}

// A pacer is a Tunnel that knows how many more peers it can soon shake hands with.
type pacer interface{ Room() int }

// roomForAnswers sees to it that a queue without room is served again.
func (m *Meetings) roomForAnswers() int {
	q, now := &m.queue, m.Uptime()
	if now-q.awaitedSince >= resendAfter {
		q.awaited, q.awaitedSince = 0, now
	}
	room := maxAwaited - q.awaited
	if tunnel, knows := m.cfg.Tunnel.(pacer); knows {
		room = min(room, tunnel.Room()-q.awaited)
	}
	if room <= 0 && !q.waking && !q.calls.empty() {
		q.waking = true
		m.After(2*turn, func() {
			q.waking = false
			m.serveWaiting()
		})
	}
	return room
}
