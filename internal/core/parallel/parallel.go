// Package parallel spreads a loop over the cores. Nothing runs on after a call returns.
package parallel

import (
	"errors"
	"runtime"
	"sync"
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
	workers = max(workers, 1)
	for first := range min(workers, n) {
		group.Go(func() {
			for i := first; i < n; i += workers {
				step(i)
			}
		})
	}
	group.Wait()
}
