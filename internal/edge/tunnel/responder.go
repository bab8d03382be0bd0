package tunnel

import (
	"runtime"
	"sync"
	"time"
)

const (
	// maxUnanswered is the backlog of first initiations at which AddPeer waits, for up to longestDrag.
	maxUnanswered = 32
	longestDrag   = 10 * time.Millisecond
)

// A responder answers the first initiation of each new peer. WireGuard's own queue cannot be seen, takes
// 64 KiB for each, and under a rush demands cookies and drops some. This one is as long as there are new peers.
// While it is behind it slows AddPeer, so that the node takes on no more contacts than WireGuard can finish.
type responder struct {
	mu       sync.Mutex
	queue    []func()
	workers  int
	caughtUp chan struct{} // set while it is behind
}

func (q *responder) add(respond func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.queue = append(q.queue, respond); len(q.queue) >= maxUnanswered && q.caughtUp == nil {
		q.caughtUp = make(chan struct{})
	}
	if q.workers < runtime.GOMAXPROCS(0) {
		q.workers++
		go q.work()
	}
}

func (q *responder) work() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.queue) > 0 {
		respond := q.queue[0]
		if q.queue[0], q.queue = nil, q.queue[1:]; len(q.queue) < maxUnanswered && q.caughtUp != nil {
			close(q.caughtUp)
			q.caughtUp = nil
		}
		q.mu.Unlock()
		respond()
		q.mu.Lock()
	}
	q.queue, q.workers = nil, q.workers-1
}

// drag waits while the responder is behind. It gives up soon, since the cause may be a full socket.
func (q *responder) drag() {
	q.mu.Lock()
	caughtUp := q.caughtUp
	q.mu.Unlock()
	if caughtUp != nil {
		select {
		case <-caughtUp:
		case <-time.After(longestDrag):
		}
	}
}
