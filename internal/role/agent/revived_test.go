package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// A greeting begins the session again at both ends.
func TestAPeerThatIsHeardDuringTheDialIsNotGreetedAgain(t *testing.T) {
	for _, heard := range []bool{false, true} {
		f := newFleet(t, 1, 2)
		caller, callee := f.machines[0], f.machines[1]
		f.talk(caller, callee)
		f.world.Run(5 * time.Second)
		f.world.Network = sim.Network{Delay: 1500 * time.Millisecond}
		greeted := false
		f.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
			_, greets := m.(*wire.Hello)
			greeted = greeted || greets
			return true
		}
		caller.tunnel.events.Silent(callee.tunnel.address)
		f.world.Run(1500 * time.Millisecond)
		caller.tunnel.heard = heard
		if f.world.Run(20 * time.Second); greeted == heard {
			t.Errorf("heard: %v, and greeted: %v", heard, greeted)
		}
	}
}
