package host

import (
	"sync"
	"testing"

	"meshlock/internal/edge/edgetest"
)

func TestGoroutinesLeftOverFromABurstDieOut(t *testing.T) {
	var started sync.WaitGroup
	release := make(chan struct{})
	for range 2 * maxIdle {
		started.Add(1)
		spawn(func() {
			started.Done()
			<-release
		})
	}
	started.Wait()
	close(release)
	edgetest.Eventually(t, "the burst's goroutines are kept", func() bool { return idleCount.Load() > maxIdle/2 })

	for range 2 * maxIdle * tasksEach {
		done := make(chan struct{})
		spawn(func() { close(done) })
		<-done
	}
	if idle := idleCount.Load(); idle > maxIdle/4 {
		t.Errorf("%d goroutines are still kept for one task at a time", idle)
	}
}
