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

// The tunnel waits three of the round trips that it is told before it calls a peer silent.
func TestADialThatWaitsOutAnOutageIsNotTakenForASlowPath(t *testing.T) {
	t.Parallel()
	believed := func(delay, outage time.Duration) time.Duration {
		f := newFleet(t, 1, 2)
		caller, callee := f.machines[0], f.machines[1]
		f.world.Network, callee.node.Distance = sim.Network{Delay: time.Millisecond}, delay
		f.world.Isolate(callee.node)
		f.world.After(outage, f.world.Heal)
		f.await(30*time.Second, "the first contact", func() bool { return f.send(caller, callee) })
		return caller.tunnel.peers[callee.tunnel.address].RoundTrip
	}
	if got := believed(40*time.Millisecond, 3*time.Second); got > 600*time.Millisecond {
		t.Errorf("the dialler believes in a round trip of %v, where it is 80 ms", got)
	}
	if got := believed(600*time.Millisecond, 0); got < 1200*time.Millisecond {
		t.Errorf("the dialler believes in a round trip of %v, where it is 1.2 s", got)
	}
}
