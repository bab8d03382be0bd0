// Package parallel spreads a loop over the cores. Nothing runs on after a call returns.
package parallel

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
)

// For calls step for each index below n, on all the cores.
func For(n int, step func(i int)) { run(n, runtime.GOMAXPROCS(0), step) }

// Each runs every job, so many at a time, and returns their errors in the jobs' order.
// One at a time, they also run in that order.
func Each(jobs, together int, do func(job int) error) error {
	failures := make([]error, jobs)
	run(jobs, together, func(i int) { failures[i] = do(i) })
	return errors.Join(failures...)
}

func run(n, workers int, step func(i int)) {
	var group sync.WaitGroup
	var taken atomic.Int64
	work := func() {
		for i := int(taken.Add(1)) - 1; i < n; i = int(taken.Add(1)) - 1 {
			step(i)
		}
	}
	for range min(workers, n) - 1 {
		group.Go(work)
	}
	work() // so the caller does not wait for cores that are busy
	group.Wait()
}
