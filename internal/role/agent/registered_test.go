package agent_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/sim"
)

// A prototype of the other design, in which every hidden machine keeps its own links to its relays. Config.Direct gives it those.
func TestCallsThroughRootsAgainstRegisteredMachines(t *testing.T) {
	var idle [2]int
	var frozen [2]time.Duration
	t.Cleanup(func() {
		if idle[0] >= idle[1] || frozen[0] <= frozen[1] {
			t.Error("there is no trade-off")
		}
	})
	for i, name := range []string{"roots", "registered"} {
		t.Run(name, func(t *testing.T) {
			w := newWAN(t, 1, 3)
			caller, depot := w.leaf("leeds", "easy"), w.depot("york", 130, sim.NewNAT(netip.MustParseAddr("192.0.2.200")))
			hidden := map[*sim.Node]bool{}
			for _, s := range depot {
				s.m.config.Direct, hidden[s.m.node] = i == 1, true
				s.m.node.Restart()
			}
			w.world.Run(time.Minute)
			w.world.Meter = func(from, to *sim.Node, kind sim.Traffic, _ int) {
				if kind == sim.Frame && slices.ContainsFunc(w.relays, func(r *site) bool { return r.m.node == from && hidden[to] || r.m.node == to && hidden[from] }) {
					idle[i]++
				}
			}
			w.world.Run(time.Minute)
			w.world.Meter = func(*sim.Node, *sim.Node, sim.Traffic, int) {}
			usual := w.stream(caller, depot[100], 2*time.Second)
			depot[0].m.node.Pause()
			depot[1].m.node.Pause()
			frozen[i] = w.stream(caller, depot[101], time.Minute)
			t.Logf("%d frames a minute at the relays; a first reply in %v, and in %v with both roots frozen", idle[i], usual, frozen[i])
		})
	}
}
