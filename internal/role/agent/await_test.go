package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

// The machine's own source is gone, so only the link of its request can bring the blocks.
func TestRotationAcrossAWANFetchesWhatPrecedesItsBlock(t *testing.T) {
	const delay = 150 * time.Millisecond
	for seed := range uint64(10) {
		f := newFleet(t, seed, 3)
		m := f.machines[2]
		f.machines[0].node.Pause()
		f.machines[1].node.Pause()
		f.churn(2)
		f.world.Network = sim.Network{Delay: delay}
		began := f.world.Elapsed()
		if f.rotate(m); f.world.Elapsed()-began > 10*delay {
			t.Errorf("seed %d: took %v of simulated time", seed, f.world.Elapsed()-began)
		}
	}
}

// The coordinator serves one depot the blocks before the rotation, and nobody the rotation's own.
func TestRotationGetsRoundAReplicaThatOnlyAcknowledges(t *testing.T) {
	for seed := range uint64(10) {
		f := newFleet(t, seed, 12)
		m := f.enrol(0, "south", 1)[0]
		f.awaitHead(f.machines...)
		f.deaf = m.node.Key
		m.node.ResetLinks()
		f.churn(2)
		f.awaitHead(f.machines[:12]...)
		f.withholding = true
		began := f.world.Elapsed()
		if f.rotate(m); f.world.Elapsed()-began > 1200*time.Millisecond {
			t.Errorf("seed %d: took %v of simulated time", seed, f.world.Elapsed()-began)
		}
	}
}

func TestOneFalseAnswerDoesNotEndAJoin(t *testing.T) {
	f := newFleet(t, 1, 1)
	m := f.newcomer(f.token(1), "new")
	f.falseRefusals = 1
	m.node.Restart()
	f.await(time.Second, "the join", func() bool { return m.is(agent.StandingMember) })
}

func TestFalseHeightOfAdmissionIsNotAwaitedForEver(t *testing.T) {
	f := newFleet(t, 1, 2)
	f.tamper = func(k *trust.Credential) *trust.Credential {
		k.Admitted += 1000
		return k
	}
	m := f.newcomer(f.token(1), "new")
	m.node.Restart()
	f.world.Run(time.Second)
	f.tamper = nil
	must(f.joined(m))
	f.world.Run(10 * time.Second)
	f.world.Intercept = func(from, _ *sim.Node, message wire.Message) bool {
		if _, pings := message.(*wire.Ping); pings && from == m.node {
			t.Fatal("the machine keeps a link to a replica")
		}
		return true
	}
	f.world.Run(10 * time.Second)
}

// In a burst of joins, rosters from the replicas would fill the depots' uplinks.
func TestNewcomerLeavesItsRosterToADepotThatIsSlow(t *testing.T) {
	f := newFleet(t, 1, 8)
	m := f.newcomer(f.token(1), "new")
	f.world.Intercept = func(from, to *sim.Node, message wire.Message) bool {
		_, pulls := message.(*wire.Pull)
		if pulls && from == m.node && to == f.replica {
			t.Fatal("it pulls from the replica")
		}
		return !pulls
	}
	m.node.Restart()
	f.world.Run(3 * time.Second)
}
