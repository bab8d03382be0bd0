package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/sim"
)

func TestTrafficThatResumesBringsACutOffMachineItsPeersRevocation(t *testing.T) {
	for seed := range uint64(4) {
		f, till, stolen, office, absent := cutOffDepot(t, seed)
		f.talk(office, till)
		office.node.Sheds = func() bool { return true }
		f.world.Run(10 * time.Second)
		f.world.Partition([]*sim.Node{till.node}, []*sim.Node{office.node})
		f.know(office, stolen, absent, int(seed%2), 1)
		f.world.Run(20 * time.Second)
		f.world.Heal()
		depot := []*sim.Node{f.machines[3].node, f.machines[4].node, stolen.node}
		f.world.Partition(depot, []*sim.Node{office.node})
		f.world.Partition(append(depot, till.node), []*sim.Node{f.replica, f.machines[0].node, f.machines[1].node})
		if !till.tunnel.hailing || !f.send(office, till) {
			t.Fatalf("seed %d: the till does not hail, or the two are peers no more", seed)
		}
		office.tunnel.events.Hailed(till.tunnel.address)
		f.await(3*time.Second, "the till's cutting the revoked machine off", func() bool { return !f.send(stolen, till) })
	}
}

// Each hail may cost a visit, just when a fleet has a backlog to catch up with.
func TestNobodyHailsWhileAReplicaAnswers(t *testing.T) {
	f := newFleet(t, 1, 8)
	for range 200 { // no head and no beacon comes
		f.world.Run(250 * time.Millisecond)
		for _, m := range f.machines {
			if m.tunnel.hailing {
				t.Fatalf("%s hails after %v", m.node.Name, f.world.Elapsed())
			}
		}
	}
}
