package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/sim"
)

func TestASlowHandshakeDoesNotPutOffTheContactAfterARestart(t *testing.T) {
	t.Parallel()
	for restarts, name := range []string{"the caller restarts", "the callee restarts"} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1, 2)
			caller, callee := f.machines[0], f.machines[1]
			f.world.Network = sim.Network{Delay: 1200 * time.Millisecond}
			f.await(30*time.Second, "the first contact", func() bool { return f.send(caller, callee) })
			f.world.Network = sim.Network{Delay: time.Millisecond}
			if believed := callee.tunnel.peers[caller.tunnel.address].RoundTrip; believed > 600*time.Millisecond {
				t.Errorf("the end that was dialled believes in a round trip of %v", believed)
			}
			f.machines[restarts].node.Restart()
			f.talk(f.machines[1-restarts], f.machines[restarts])
		})
	}
}
