package host

import "sync/atomic"

// Callbacks, handshakes and writes need deep stacks. All Hosts share a few
// goroutines whose stacks have already grown, so those that wait on sockets
// stay small.
var (
	handOver  = make(chan func())
	idleCount atomic.Int32
)

const (
	maxIdle = 128
	// Each goroutine ends after so many tasks, so those that a burst left over die out.
	tasksEach = 64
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
	task()
	for range tasksEach - 1 {
		if idleCount.Add(1) > maxIdle {
			idleCount.Add(-1)
			return
		}
		task = <-handOver
		idleCount.Add(-1)
		task()
	}
}
