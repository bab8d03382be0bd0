package agent_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/sim"
)

// Each fault strikes a quiet network, at several moments between its signs of life, just as a call into the depot begins.
func TestAHiddenDepotStaysCallable(t *testing.T) {
	t.Parallel()
	freeze := func(ranks ...int) func([]*site) {
		return func(depot []*site) {
			for _, rank := range ranks {
				depot[rank].m.node.Pause()
			}
		}
	}
	changeLine := func(depot []*site) { depot[0].nat.ChangeLine() }
	for name, c := range map[string]struct {
		size, moments int
		fault         func(depot []*site)
		noReplica     bool
	}{
		"both roots freeze":                        {12, 8, freeze(0, 1), false},
		"the callee's parents freeze":              {135, 1, freeze(2, 3), false},
		"the depot changes its line":               {12, 8, changeLine, false},
		"the line changes with every replica dead": {12, 8, changeLine, true},
	} {
		for moment := range c.moments {
			t.Run(fmt.Sprint(name, "/", moment), func(t *testing.T) {
				w := newWAN(t, uint64(moment), 3)
				caller, york := w.leaf("leeds", "easy"), w.depot("york", c.size, sim.NewNAT(netip.MustParseAddr("192.0.2.200")))
				if c.noReplica {
					w.replica.Crash()
					w.world.Run(10 * time.Second)
				}
				w.world.Run(time.Duration(moment) * 1300 * time.Millisecond)
				c.fault(york)
				if gap := w.stream(caller, york[c.size-1], 10*time.Second); gap > 5*time.Second {
					t.Errorf("no reply for %v", gap)
				}
			})
		}
	}
}
