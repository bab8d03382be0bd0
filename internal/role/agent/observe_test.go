package agent_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent"
)

// watched returns a machine with an observer, and a peer to which its tunnel is open.
func watched(t *testing.T, observer agent.Observer) (f *fleet, m, peer *machine) {
	f = newFleet(t, 1, 2)
	m, peer = f.machines[0], f.machines[1]
	m.config.Observer, m.config.Direct = observer, true
	m.powerCycle()
	f.awaitHead(m, peer)
	f.talk(m, peer)
	return f, m, peer
}

func TestAHeadIsToldAsEnforcedOnceTheTunnelIsClosedThoughTheDiskIsFull(t *testing.T) {
	var last agent.Enforcement
	var m *machine
	var livePeers int
	f, m, peer := watched(t, agent.Observer{Enforced: func(e agent.Enforcement) {
		if last = e; m != nil {
			livePeers = len(m.tunnel.peers)
		}
	}})
	if last.Head.Head() != f.net.State.Head() || last.Replayed {
		t.Fatalf("the head found at the start was told as %+v", last)
	}
	m.fillWithoutAReserve()
	f.commit(f.net.Revoke(0, peer.keys))
	f.world.Run(3 * time.Second)
	if height := f.net.State.Height(); last.Head.Height() != height || !last.Replayed || livePeers != 0 || m.reported == height {
		t.Fatalf("told %+v with %d live peers; %d of %d is stored", last, livePeers, m.reported, height)
	}
}

func TestAJumpIsNotToldAsReplayed(t *testing.T) {
	var told []agent.Enforcement
	f, m, _ := watched(t, agent.Observer{Enforced: func(e agent.Enforcement) { told = append(told, e) }})
	m.node.PowerOff()
	f.churn(300)
	told = nil
	m.node.Restart()
	f.awaitHead(m)
	if len(told) < 2 || told[1].Replayed {
		t.Fatalf("told %+v", told)
	}
}

func TestAnUnsealedRevocationIsToldAsStoredOnlyOnceItIs(t *testing.T) {
	var told []bool
	var m, peer *machine
	var f *fleet
	f, m, peer = watched(t, agent.Observer{Denied: func(machines []trust.Ref, stored bool) {
		if told = append(told, stored); len(machines) != 1 || machines[0] != f.net.Credential(peer.keys).Target().Ref() || len(m.tunnel.peers) != 0 {
			t.Errorf("told of %v with %d live peers", machines, len(m.tunnel.peers))
		}
	}})
	f.replica.PowerOff()
	m.disk.SetReadOnly(true)
	must(m.Deny(f.denialOf(0, peer)))
	if f.world.Run(3 * time.Second); len(told) == 0 || slices.Contains(told, true) {
		t.Fatalf("on a read-only disk, stored was told as %v", told)
	}
	m.disk.SetReadOnly(false)
	if f.world.Run(5 * time.Second); !slices.Contains(told, true) {
		t.Fatal("it was never told as stored")
	}
}
