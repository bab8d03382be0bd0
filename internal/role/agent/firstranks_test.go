package agent_test

import (
	"fmt"
	"testing"
	"time"
)

// Each dial to a machine that is away fails before a busy host has waited long enough for it, so there is always one more to try.
func TestABusyMachineWhoseParentsAreAllAwayFindsItsWayOut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWAN(t, seed, 2)
			york := w.hidden("york", 5)
			for _, s := range york[:4] {
				s.unplug().roam()
			}
			w.keepFresh(10 * time.Second)
			last := york[4].m
			last.flush()
			last.node.Restart()
			for began := w.world.Elapsed(); !last.isDoor(); w.world.Run(time.Second) {
				if w.world.Elapsed() > began+45*time.Second {
					t.Fatalf("its place is still %+v", last.Status().Relay)
				}
				last.node.Block(900 * time.Millisecond)
			}
		})
	}
}
