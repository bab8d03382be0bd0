package gate_test

import (
	"net/netip"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/agent/gate"
)

func (m *machine) StandBy(netip.Addr, trust.NodeKey) bool { return true }
func (m *machine) EndOldKey(address netip.Addr)           { delete(m.open, address) }

func TestP1TheOldKeyEndsBeforeTheNewOneIsLetIn(t *testing.T) {
	net, m, added := trusttest.New(1, 4), newMachine(), 0
	m.Gate = gate.New(gate.Config{Tunnel: m, Release: func(uint32) {}, Added: func(p gate.Peer, _ *trust.Sight) {
		if added++; m.open[p.Address()] {
			t.Error("the old key still passes")
		}
	}})
	members := net.Enrol(0, "north", 1)
	m.meet(t, net, viewOf(net), members)
	rotation := net.Rotate(members[0])
	m.Expect(net.Credential(members[0]).Host(), rotation.Claim)
	net.Commit(rotation)
	if m.Review(viewOf(net), gate.Scope{}, nil); added != 2 {
		t.Error("the peer has not changed over")
	}
}

func TestP1APeerChangesOverOnlyToAKeyThatPassesAtTheHead(t *testing.T) {
	for _, story := range []string{"rotated", "not yet sealed", "a clone won", "denied meanwhile", "revoked after it"} {
		net, m := trusttest.New(1, 4), newMachine()
		member := net.Enrol(0, "north", 1)[0]
		v, old := viewOf(net), *net.Credential(member)
		m.meet(t, net, v, []*trusttest.Machine{member})
		rotation := net.Rotate(member)
		m.Expect(old.Host(), rotation.Claim)

		var want trust.NodeKey
		switch story {
		case "rotated":
			net.Commit(rotation)
			want = rotation.Claim.NodeKey
		case "not yet sealed":
			net.Enrol(0, "south", 1)
			want = old.NodeKey
		case "a clone won":
			net.Commit(net.Rotate(member))
		case "denied meanwhile":
			if err := v.Denials.Add(net.Verifier, denialOf(net, 1, member))[0].Err; err != nil {
				t.Fatal(err)
			}
			net.Commit(rotation)
		case "revoked after it":
			net.Commit(rotation)
			net.Commit(net.Revoke(1, member))
		}
		v.Head = &net.State.Sight
		m.Review(v, gate.Scope{}, nil)
		var got trust.NodeKey
		if p := m.At(old.Slot); p != nil {
			got = p.Credential.NodeKey
		}
		if got != want || m.open[old.MeshAddress()] != (want != trust.NodeKey{}) {
			t.Errorf("%s: the peer has the key %s, want %s", story, got, want)
		}
	}
}
