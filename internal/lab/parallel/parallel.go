// Package parallel spreads a loop of many small, like steps over the cores.
package parallel

import (
	"runtime"
	"sync"
)

// For calls step for each index below n, and returns when all are done.
func For(n int, step func(i int)) {
	var group sync.WaitGroup
	workers := runtime.GOMAXPROCS(0)
	for first := range workers {
		group.Go(func() {
			for i := first; i < n; i += workers {
				step(i)
			}
		})
	}
	group.Wait()
}
