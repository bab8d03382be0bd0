package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestWithTheLockOffAReplicaThatIsBehindLetsNoRevokedMachineIn(t *testing.T) {
	f := newFleet(t, 1, 3)
	m, thief := f.machines[0], f.machines[2]
	revoked := *thief.Status().Credential
	thief.node.PowerOff()
	f.commit(f.net.Revoke(0, thief.keys))
	f.awaitHead(m)
	must(m.Disable(f.net.Secret))
	f.world.Intercept = func(_, _ *sim.Node, message wire.Message) bool {
		if found, is := message.(*wire.Found); is {
			found.Credential = &revoked
		}
		return true
	}
	if f.call(m, revoked.Identity, &revoked, revoked.Admitted).welcomed {
		t.Fatal("it got in")
	}
}

// The depot's machines answer each other within a millisecond, and all that is outside is 0.2 s away.
func TestADepotThatStartsTogetherWaitsForWordFromOutside(t *testing.T) {
	for seed := range uint64(5) {
		f := newFleet(t, seed, 6)
		depot, m, thief := f.machines[:6], f.machines[4], f.machines[5]
		for _, far := range f.enrol(0, "south", 3) {
			far.node.Distance = 100 * time.Millisecond
		}
		f.replica.Distance = 100 * time.Millisecond
		f.awaitHead(f.machines...)
		for _, mate := range depot {
			mate.node.PowerOff()
		}
		f.commit(f.net.Revoke(0, thief.keys))
		f.world.Run(time.Minute)
		for _, mate := range depot {
			mate.node.Restart()
		}
		f.await(1500*time.Millisecond, "traffic between members", func() bool {
			if f.send(thief, m) {
				t.Fatalf("seed %d: the revoked machine got in", seed)
			}
			return f.send(depot[3], m)
		})
		f.mute(thief, m)
	}
}

func TestAMachineWhoseTrafficADenialStopsKeepsLookingForWhatVoidsIt(t *testing.T) {
	f := apartFleet(t, 2)
	misled, victim := f.machines[0], f.machines[1]
	must(misled.Deny(f.denialOf(stolen, victim)))
	last := f.world.Elapsed()
	f.world.Intercept = func(from, _ *sim.Node, message wire.Message) bool {
		if _, greets := message.(*wire.Hello); greets && from == misled.node {
			last = f.world.Elapsed()
		}
		return true
	}
	for range 300 {
		f.send(misled, victim)
		if f.world.Run(time.Second); f.world.Elapsed()-last > 35*time.Second {
			t.Fatalf("it has not asked its peer since %v", last)
		}
	}
}
