package gate_test

import (
	"net/netip"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/agent/gate"
)

func (m *machine) StandBy(netip.Addr, trust.NodeKey) bool { return true }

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
