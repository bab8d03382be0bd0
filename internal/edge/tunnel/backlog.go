package tunnel

import "sync"

// A backlog is work that is done in order, off the caller's goroutine. Two of a Tunnel's hold the arithmetic that new peers need:
//
//   - One answers each peer's first initiation. WireGuard's own queue cannot be seen, takes
//     64 KiB for each, and under a rush demands cookies and drops some.
//   - In a rush, the other makes WireGuard's record of each peer, which is most of what adding it costs.
type backlog struct {
	maxWorkers int

	mu      sync.Mutex
	queue   []func()
	workers int
}

func (q *backlog) add(task func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.queue = append(q.queue, task); q.workers < q.maxWorkers {
		q.workers++
		go q.work()
	}
}

func (q *backlog) work() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.queue) > 0 {
		task := q.queue[0]
		q.queue[0], q.queue = nil, q.queue[1:]
		q.mu.Unlock()
		task()
		q.mu.Lock()
	}
	q.queue, q.workers = nil, q.workers-1
}

func (q *backlog) len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.queue)
}
