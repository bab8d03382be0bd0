package gate_test

import (
	"net/netip"
	"testing"

	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/role/agent/gate"
)

// lastPeer is a tunnel that notes the peer that it was last given.
type lastPeer struct{ tunnel.Peer }

func (l *lastPeer) AddPeer(p tunnel.Peer) error { l.Peer = p; return nil }
func (l *lastPeer) RemovePeer(netip.Addr)       { l.Peer = tunnel.Peer{} }

func TestA3ALivePeersAccessFollowsTheRulesAndBothMachinesTags(t *testing.T) {
	net, told := trusttest.New(1, 4), new(lastPeer)
	ms := net.Enrol(0, "north", 2)
	view := func() gate.View {
		v := viewOf(net)
		v.Own = net.Credential(ms[0])
		return v
	}
	g, v, peer := gate.New(gate.Config{Tunnel: told, Release: func(uint32) {}}), view(), net.Credential(ms[1])
	g.Review(v, gate.Scope{}, v.Own)
	if err := g.Add(v, &gate.Live{Peer: gate.Peer{Credential: peer}, Pass: trusttest.Must(v.Judge(peer))}, func() error { return nil }); err != nil || told.Access != nil {
		t.Fatalf("without rules, the peer got %v and the error %v", told.Access, err)
	}
	web := rules.Range(rules.TCP, 443, 443)
	set := rules.Set{Rules: []rules.Rule{{From: rules.Selector{Tags: []trust.TagID{0}}, Ports: web}}}
	step := func(what string, u trust.Update, want rules.Access) {
		last, applied := v.Head, net.Commit(u)
		v = view()
		g.Review(v, gate.OfBlocks([]trust.Applied{applied}, last, v), v.Own)
		if !told.Access.Equal(&want) || told.Reset {
			t.Errorf("after %s the tunnel has %+v with %v, want %v in the same session", what, told.Peer, told.Access, want)
		}
	}
	step("the first rules", net.Set(func(s *trust.Settings) {
		s.Tags, s.AccessRules = []trust.Tag{{Name: "a", Granters: []trust.SignerID{0}}, {Name: "b", Granters: []trust.SignerID{0}}}, set.Encode()
	}), rules.Access{})
	step("its own tag", net.Retag(0, ms[0], 0), rules.Access{})
	step("the peer's tag", net.Retag(0, ms[1], 1), rules.Access{Out: web})
	step("an exchange of tags", net.ApproveRetags(v.Own.Retag(trust.TagSet(1)), peer.Retag(trust.TagSet(0))), rules.Access{In: web})
}
