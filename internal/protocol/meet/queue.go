package meet

import (
	"cmp"
	"time"

	"meshlock/internal/protocol/meet/greeting"
)

const (
	// Callers get a turn of this length, and then wait behind the machine's other work. So no denial waits long behind them.
	// After a longer wait the turn is as long as that, up to longestTurn.
	shortestTurn, longestTurn = 2 * time.Millisecond, 8 * time.Millisecond
	// longestYield ends that wait at the next datagram. A machine with seconds of blocks to replay still gives its callers a small share of its time.
	longestYield = busyAfter
	// maxBatch bounds the callers whose arithmetic is spread over the cores at once.
	maxBatch = 32
	// Calls pass the machine's other work, and Confirms do not. So Calls also wait while over maxUnread datagrams wait there.
	maxUnread = 128
	// An Answer is cheap beside its Confirm. So for one round trip only maxAwaited go out, whose Confirms all fit in the tunnel's queue.
	maxAwaited = 768
	// Once the oldest Call has waited for busyAfter, new ones are told that the machine is busy. In a shorter queue the Answer comes before the caller tries again.
	busyAfter = resendAfter / 4
	// maxQueued is a second or two of Calls.
	maxQueued = 8192
	// A Call that has waited for longestQueued is dropped, since its caller would give up before the contact was of use.
	longestQueued = 2500 * time.Millisecond
	// A busy machine checks a ring's signature, or seals a word for a relay, once in asideEvery after the first asideBurst. That is about a tenth of its time.
	asideEvery, asideBurst = 2 * time.Millisecond, 64
)

// A queue is the callers' work that a callee has yet to do. Confirms go first, since they end work that has been paid for.
type queue struct {
	confirms []confirm
	// calls are answered in order, since of callers that only try again at random, some would stay unlucky for many times the queue's length.
	calls  []arrival
	queued map[copyOf]bool
	// dropped has those that waited too long, and droppedEarlier those of the generation before. A busy machine does not queue them again.
	dropped, droppedEarlier map[greeting.ID]bool

	// awaited counts the Answers since awaitedSince, less the Confirms. Waking is set while a timer will start that count afresh.
	awaited      int
	awaitedSince time.Duration
	waking       bool

	// spent is how much of their turn the callers have had, and each what one of the last batch took.
	turn, spent, each time.Duration
	// yielding is set from the end of one turn, at yieldedAt, until the next.
	yielding  bool
	yieldedAt time.Duration
	// asideUntil is the uptime by which the work that served no caller is paid for.
	asideUntil time.Duration
}

// A copyOf names the copies of one Call that came by one kind of way. Only one of those ways may lead back to the caller.
type copyOf struct {
	id   greeting.ID
	rung bool
}

func (in arrival) copyOf() copyOf { return copyOf{greeting.IDOf(in.call), in.ring != nil} }

func (m *Meetings) busy() bool {
	calls := m.queue.calls
	return len(calls) >= maxQueued || m.unread.Load() > maxUnread || len(calls) > 0 && m.Uptime()-calls[0].at-calls[0].waited >= busyAfter
}

// Spares reports whether the machine has time for a piece of arithmetic that serves no caller, and counts it if so. The callers of a slow machine
// turn to relays, and each then brings many rings. Checking and declining them all would leave no time for the contacts that end them.
func (m *Meetings) Spares() bool {
	q, now := &m.queue, m.Uptime()
	if !m.busy() {
		return true
	} else if q.asideUntil-now >= asideBurst*asideEvery {
		return false
	}
	q.asideUntil = max(q.asideUntil, now) + asideEvery
	return true
}

func (m *Meetings) enqueue(in arrival) {
	q, key := &m.queue, in.copyOf()
	if q.queued[key] || len(q.calls) >= maxQueued || (q.dropped[key.id] || q.droppedEarlier[key.id]) && m.busy() {
		return
	}
	if q.queued == nil {
		q.queued = map[copyOf]bool{}
	}
	q.calls, q.queued[key] = append(q.calls, in), true
}

func (q *queue) drop(id greeting.ID) {
	if q.dropped == nil || len(q.dropped) >= 2*maxQueued {
		q.droppedEarlier, q.dropped = q.dropped, map[greeting.ID]bool{}
	}
	q.dropped[id] = true
}

// serveWaiting works until the callers' turn is over, or nothing is left that may be served.
func (m *Meetings) serveWaiting() {
	q := &m.queue
	if q.yielding && m.Uptime()-q.yieldedAt >= longestYield {
		q.beginTurn(m.Uptime())
	}
	for !q.yielding {
		began, turn := m.Uptime(), cmp.Or(q.turn, shortestTurn)
		served := m.serveBatch(min(int((turn-q.spent)/max(q.each, 1))+1, maxBatch))
		if served == 0 {
			break
		}
		took := m.Uptime() - began
		if q.each, q.spent = took/time.Duration(served), q.spent+took; q.spent >= turn {
			m.yield()
		}
	}
	if len(q.confirms)+len(q.calls) == 0 {
		q.confirms, q.calls, q.queued, q.dropped, q.droppedEarlier = nil, nil, nil, nil, nil
	}
}

func (m *Meetings) yield() {
	q, since := &m.queue, m.Uptime()
	q.yielding, q.yieldedAt = true, since
	m.Post(func() {
		if q.yielding && q.yieldedAt == since {
			q.beginTurn(m.Uptime())
			m.serveWaiting()
		}
	})
}

func (q *queue) beginTurn(now time.Duration) {
	q.yielding, q.spent, q.turn = false, 0, min(max(shortestTurn, now-q.yieldedAt), longestTurn)
}

// serveBatch returns how many it has served.
func (m *Meetings) serveBatch(most int) int {
	q := &m.queue
	if n := min(most, len(q.confirms)); n > 0 {
		batch := q.confirms[:n]
		q.confirms, q.awaited = q.confirms[n:], max(0, q.awaited-n)
		m.serveConfirms(batch)
		return n
	}
	var batch []arrival
	for most = min(most, m.roomForAnswers()); len(batch) < most && len(q.calls) > 0; q.calls = q.calls[1:] {
		next := q.calls[0]
		delete(q.queued, next.copyOf())
		if m.Uptime()-next.at < longestQueued {
			batch = append(batch, next)
		} else {
			q.drop(greeting.IDOf(next.call))
		}
	}
	q.awaited += len(batch)
	m.serveCalls(batch)
	return len(batch)
}

// roomForAnswers sees to it that a queue without room is served again.
func (m *Meetings) roomForAnswers() int {
	q, now := &m.queue, m.Uptime()
	if m.unread.Load() > maxUnread || len(m.answers.recent) >= maxAnswers { // each datagram that is read serves the queue, and so does forgetAnswers
		return 0
	}
	if now-q.awaitedSince >= resendAfter {
		q.awaited, q.awaitedSince = 0, now
	}
	if q.awaited >= maxAwaited && !q.waking {
		q.waking = true
		m.After(q.awaitedSince+resendAfter-now, func() {
			q.waking = false
			m.serveWaiting()
		})
	}
	return maxAwaited - q.awaited
}
