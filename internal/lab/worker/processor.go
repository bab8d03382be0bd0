package worker

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A processor can make a machine's agent many times slower, so that a small fleet's load stands for a large one's. It does not slow WireGuard or TLS.
type processor struct {
	times atomic.Int32
	// debt is the sleep that is owed, in nanoseconds. A sleep that runs over is made up for.
	debt atomic.Int64
}

// step is a host.Config.Step. It sleeps in proportion to the processor time that the step took.
func (p *processor) step() (end func()) {
	const longestStep, shortestSleep = 5 * time.Millisecond, time.Millisecond
	times := time.Duration(p.times.Load())
	if times <= 1 {
		return func() {}
	}
	runtime.LockOSThread()
	began := threadTime()
	return func() {
		took := min(threadTime()-began, longestStep) // anything longer is the collector's, or the disk's
		runtime.UnlockOSThread()
		if debt := time.Duration(p.debt.Add(int64(took * (times - 1)))); debt >= shortestSleep {
			from := time.Now()
			time.Sleep(debt)
			p.debt.Add(-int64(min(time.Since(from), debt+longestStep)))
		}
	}
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // that clock always exists
	return time.Duration(t.Nano())
}
