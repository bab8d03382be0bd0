package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// On a long round trip, the tunnel reports silence before a new session can have brought a reply.
func TestACallDoesNotReplaceASessionThatWorks(t *testing.T) {
	for _, trip := range []time.Duration{3 * time.Second, 5 * time.Second} {
		w := newWAN(t, 1, 0)
		a, b := w.leaf("leeds", "public"), w.leaf("york", "public")
		a.sendPacket(b)
		w.world.Run(time.Second)
		w.world.Network.Delay = trip / 2
		for step := time.Second; step < 30*time.Second; step += 500 * time.Millisecond {
			if step == 4500*time.Millisecond {
				a.events.Silent(b.address)
			}
			if step >= trip*3/2 {
				b.sendPacket(a)
			}
			w.world.Run(500 * time.Millisecond)
		}
		if a.resets != 1 || b.resets != 1 {
			t.Errorf("with a round trip of %v, the ends began %d and %d sessions", trip, a.resets, b.resets)
		}
	}
}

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
