package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/edge/tunnel"
)

func TestADialThatReachesAnotherPeerLeavesItsSessionAlone(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, neighbour, far := f.machines[0], f.machines[1], f.enrol(0, "south", 1)[0]
	f.awaitHead(f.machines...)
	wanted, shared := far.tunnel.address, far.node.Address()
	far.node.PowerOff()
	far.node.Move(f.spareAddress())
	neighbour.node.Move(shared)
	neighbour.powerCycle()
	f.talk(neighbour, m)
	f.world.Run(5 * time.Second)

	session := neighbour.tunnel.peers[m.tunnel.address]
	session.Peer = tunnel.Peer{} // a new session would write it again
	neighbour.tunnel.peers[m.tunnel.address] = session
	if err := f.reach(m, wanted); err == nil {
		t.Fatal("a machine that is off was reached")
	}
	if neighbour.tunnel.peers[m.tunnel.address].Reset {
		t.Error("the neighbour began its session again")
	}
}
