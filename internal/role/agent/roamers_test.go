package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestAMobileMachineSendsNoDenialToARelayThatIsLate(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 5, 0)
	relays := w.hubs(circuit.PerDepot, "york")
	van, york := w.driver(4)
	for _, late := range relays[1:] {
		late.m.node.Pause()
	}
	w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		if from == van.m.node && wire.DenialIn(m) != nil {
			t.Errorf("it has sent the denial to %s", to)
		}
		return true
	}
	if took := w.timeDenial(relays, []*site{van}, york[8]); took > 100*time.Millisecond {
		t.Errorf("the denial took %v", took)
	}
	w.world.Run(700 * time.Millisecond)
	for _, late := range relays[1:] {
		late.m.node.Resume()
	}
	w.world.Run(100 * time.Millisecond)
}
