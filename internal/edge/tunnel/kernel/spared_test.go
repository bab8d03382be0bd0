package kernel

import (
	"sync"
	"testing"
)

// The race detector decides this test.
func TestExclusionsAreReadBesideSpare(*testing.T) {
	var d Device
	var both sync.WaitGroup
	both.Go(func() { d.Spare(Uplink{}, nil) })
	both.Go(func() { d.config.excludes(mirror.Addr()) })
	both.Wait()
}
