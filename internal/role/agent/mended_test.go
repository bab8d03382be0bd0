package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/sim"
)

func TestARelayedPairTalksSoonAfterEverySiteWasCutOff(t *testing.T) {
	for _, seed := range []uint64{26, 36, 38, 45, 49} { // these took over 5 s while roots rested their relays for 8 s
		w := newWAN(t, seed, 2)
		a, b := w.leaf("bath", "no UDP"), w.leaf("hull", "random")
		w.stream(a, b, 5*time.Second)
		var sites [][]*sim.Node
		for _, machines := range [][]*machine{w.machines[:2], w.machines[2:5], w.machines[5:]} {
			var nodes []*sim.Node
			for _, m := range machines {
				nodes = append(nodes, m.node)
			}
			sites = append(sites, nodes)
		}
		w.world.Partition(append(sites, []*sim.Node{w.replica})...)
		w.stream(a, b, time.Duration(8+seed)*time.Second)
		w.world.Heal()
		if gap := w.stream(a, b, 20*time.Second); gap > 5*time.Second {
			t.Errorf("seed %d: no reply for %v after the lines were mended", seed, gap)
		}
	}
}
