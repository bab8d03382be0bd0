package tunnel

import (
	"runtime"
	"sync"
	"time"
)

const (
	// In a rush, so many peers are in their first handshake.
	rushAt = 4
	// The handshakes that wait may be this much work for the processors. With the rest of their contacts, that is about twice as long.
	longestBacklog = 100 * time.Millisecond
	// usualResponse is about what one takes on a core of its own.
	usualResponse = 500 * time.Microsecond
)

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

// Room returns how many more peers WireGuard could shake hands with soon, at the pace of the latest ones. It is negative if too many wait.
// AddPeer never waits, so whoever takes callers keeps to this.
func (t *Tunnel) Room() int {
	each := max(time.Duration(t.responseTime.Load()), usualResponse) / time.Duration(runtime.GOMAXPROCS(0))
	return 1 + int(longestBacklog/each) - t.records.len() - t.responses.len()
}

// respondSoon answers an initiation in the background.
func (t *Tunnel) respondSoon(e *engine, to *initiation) {
	t.responses.add(func() {
		began, mean := time.Now(), t.responseTime.Load()
		e.respond(to)
		t.responseTime.Add((int64(min(time.Since(began), time.Second)) - mean) / 32)
		runtime.Gosched() // packets and denials would otherwise wait for the scheduler's 10 ms
	})
}
