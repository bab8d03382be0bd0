package relay_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestAVisitStaysWhileTheTreeFailsAndEndsOnceItOnlyLags(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		leaf, visited := f.machines[159], 0
		var depot []*sim.Node
		for _, n := range f.machines[150:159] {
			depot = append(depot, n.Node)
		}
		// revoke seals a block every 250 ms, and counts those that the leaf is pushed from outside its depot.
		revoke := func(count int, withheld bool, each func()) {
			visited = 0
			f.Intercept = func(from, to *sim.Node, m wire.Message) bool {
				_, blocks := m.(*wire.Blocks)
				if to == leaf.Node && blocks && !slices.Contains(depot, from) {
					visited++
				}
				have, is := m.(*wire.Have)
				return !withheld || to != leaf.Node || !slices.Contains(depot, from) || is && have.Height <= leaf.Height()
			}
			for range count {
				f.Partition([]*sim.Node{leaf.Node}, depot)
				f.seal(f.replicas)
				each()
				f.Run(20 * time.Millisecond)
				f.Heal()
				f.Run(230 * time.Millisecond)
			}
		}
		revoke(80, true, func() {})
		revoke(40, true, func() { f.expectHead("by the visit", f.machines[159:160], 20*time.Millisecond) })
		revoke(28, false, func() {})
		if revoke(40, false, func() {}); visited > 0 {
			f.t.Fatalf("%d blocks still came from another depot", visited)
		}
	})
}

func TestOnlyTheFirstMachinesOfALateDepotVisitAtOnce(t *testing.T) {
	t.Parallel()
	t.Run("pulls get empty answers", func(t *testing.T) { testLateDepot(t, true) })
	t.Run("pulls get no answer", func(t *testing.T) { testLateDepot(t, false) })
}

func testLateDepot(t *testing.T, answered bool) {
	eachSeed(t, false, func(f *fleet) {
		late, visitors := f.machines[:150], map[int]bool{}
		rank := func(n *sim.Node) int {
			return slices.IndexFunc(late, func(m *feedtest.Node) bool { return m.Node == n })
		}
		f.Intercept = func(from, to *sim.Node, m wire.Message) bool {
			if have, is := m.(*wire.Have); is && have.Follow != 0 && rank(from) >= 2 && rank(to) < 0 {
				visitors[rank(from)] = true
			}
			// As if its downlink were full.
			if blocks, is := m.(*wire.Blocks); is && rank(to) >= 0 {
				blocks.Blocks = nil
				return blocks.Pulled && answered
			}
			return true
		}
		f.seal(f.replicas)
		f.Run(1600 * time.Millisecond)
		for visitor := range visitors {
			if visitor >= 16 {
				f.t.Fatalf("%d machines have gone visiting, among them that of rank %d", len(visitors), visitor)
			}
		}
		f.Intercept = nil
		f.expectHead("once blocks pass", late, 5*time.Second)
	})
}

func TestAVisitThatHasBecomeAStandingLinkHoldsNoPlace(t *testing.T) {
	mostlyHidden(t, 30, 1, func(f *fleet) {
		f.Run(10 * time.Second)
		most := 0
		for i, r := range f.relays {
			standing, visited := r.VisitsAtOnce(f.machines[(i+1)%len(f.machines)].Address())
			if most = max(most, standing); !visited {
				f.t.Fatalf("machine %d, with %d standing links, makes no visit", i, standing)
			}
		}
		if most < 3 {
			f.t.Fatal("no machine has links enough to fill a depot's places")
		}
	})
}
