package tunnel

import (
	"sync"
	"time"
)

const (
	// longBacklog is the length at which AddPeer waits, for up to longestDrag.
	longBacklog = 32
	// In a rush, so many peers are in their first handshake.
	rushAt      = 4
	longestDrag = 10 * time.Millisecond
)

// A backlog is arithmetic that new peers need, done off the caller's goroutine. While it is long it
// slows AddPeer, so that the node takes on no more contacts than WireGuard can finish. A Tunnel has two:
//
//   - One answers each peer's first initiation. WireGuard's own queue cannot be seen, takes
//     64 KiB for each, and under a rush demands cookies and drops some.
//   - In a rush, the other makes WireGuard's record of each peer, which is most of what adding it costs.
type backlog struct {
	maxWorkers int

	mu       sync.Mutex
	queue    []func()
	workers  int
	caughtUp chan struct{} // set while it is behind
}

func (q *backlog) add(task func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.queue = append(q.queue, task); len(q.queue) >= longBacklog && q.caughtUp == nil {
		q.caughtUp = make(chan struct{})
	}
	if q.workers < q.maxWorkers {
		q.workers++
		go q.work()
	}
}

func (q *backlog) work() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.queue) > 0 {
		task := q.queue[0]
		if q.queue[0], q.queue = nil, q.queue[1:]; len(q.queue) < longBacklog && q.caughtUp != nil {
			close(q.caughtUp)
			q.caughtUp = nil
		}
		q.mu.Unlock()
		task()
		q.mu.Lock()
	}
	q.queue, q.workers = nil, q.workers-1
}

// drag waits while the backlog is long. It gives up soon, since the cause may be a full socket.
func (q *backlog) drag() {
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
