package agent_test

import "testing"

func TestACutOffEndsConnectionsWithAPeerThatHasRotatedSince(t *testing.T) {
	f := newFleet(t, 1, 1)
	m, cutOff := f.machines[0], f.net.State.Height()
	late := f.enrol(3, "south", 2)
	parted := f.watchParting(m)
	for _, peer := range late {
		f.talk(m, peer)
		m.tunnel.events.Idle(peer.tunnel.address)
		peer.node.PowerOff()
		f.commit(f.net.Rotate(peer.keys))
	}
	f.awaitHead(m)
	f.commit(f.net.Remove(3, 1, cutOff, true, f.net.Revouch(2, late[0].keys)))
	f.awaitHead(m)
	if kept, lost := parted(f.net.Credential(late[0].keys).MeshAddress()), parted(f.net.Credential(late[1].keys).MeshAddress()); kept || !lost {
		t.Errorf("parted from the kept machine: %t; from the other: %t", kept, lost)
	}
}
