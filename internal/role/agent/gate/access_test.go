package gate_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/role/agent/gate"
	"meshlock/internal/role/agent/store"
)

// lastPeer is a tunnel that notes the peer that it was last given, and counts the sessions that it has begun.
type lastPeer struct {
	tunnel.Peer
	sessions int
}

func (l *lastPeer) AddPeer(p tunnel.Peer) error {
	l.Peer = p
	if p.Reset {
		l.sessions++
	}
	return nil
}

func (l *lastPeer) ChangeTerms(peers []tunnel.Peer) { l.Peer = peers[0] }
func (l *lastPeer) RemovePeer(netip.Addr)           { l.Peer = tunnel.Peer{} }

func enforcing(list ...rules.Rule) string {
	return string((&rules.Set{Mode: rules.Enforce, Rules: list}).Encode())
}

var twoTags = []trust.Tag{{Name: "a", Granters: []trust.SignerID{0}}, {Name: "b", Granters: []trust.SignerID{0}}}

func TestA3ALivePeersAccessFollowsTheRulesAndBothMachinesTagsAndDepots(t *testing.T) {
	net, told := trusttest.New(1, 4), new(lastPeer)
	ms := net.Enrol(0, "north", 2)
	g, v, own, peer := gate.New(gate.Config{Tunnel: told, Release: func(uint32) {}}), viewOf(net), net.Credential(ms[0]), net.Credential(ms[1])
	g.Show(own)
	g.Review(v, gate.Scope{}, own)
	if err := g.Add(v, &gate.Live{Peer: gate.Peer{Credential: peer}, Pass: trusttest.Must(v.Judge(peer))}, func() error { return nil }); err != nil || told.Terms.Rules != nil {
		t.Fatalf("without rules, the peer got %v and the error %v", told.Terms, err)
	}
	step := func(what string, u trust.Update, out, in rules.Ports) {
		t.Helper()
		last, applied := v.Head, []trust.Applied{net.Commit(u)}
		v = viewOf(net)
		g.CarryOver(v, store.RevouchedIn(applied))
		g.Review(v, gate.OfBlocks(applied, last, v), own)
		if got := told.Terms.Access(); got == nil || !slices.Equal(got.Out, out) || !slices.Equal(got.In, in) || told.sessions != 1 {
			t.Errorf("after %s the tunnel allows %+v in session %d, want %v out and %v in", what, got, told.sessions, out, in)
		}
	}
	a, b, web := trust.TagSet(0), trust.TagSet(1), rules.Range(rules.TCP, 443, 443)
	rule := rules.Rule{Name: "web", From: rules.Selector{Tags: []roster.Tags{a}}, To: rules.Selector{Tags: []roster.Tags{b}}, SameDepot: true, Ports: web}
	step("the first rules", net.SetRules(twoTags, enforcing(rule)), nil, nil)
	step("the peer's tag", net.Amend(0, net.Retag(ms[1], b)), nil, nil)
	step("its own tag", net.Amend(0, net.Retag(ms[0], a)), web, nil)
	step("an exchange of tags", net.Amendment(net.Retag(ms[0], b), net.Retag(ms[1], a)), nil, web)
	step("its own move", net.Amend(0, net.Relabel(ms[0], "", "south")), nil, nil)
	step("the peer's move", net.Amend(0, net.Relabel(ms[1], "", "south")), nil, web)
	step("the end of the peer's tag", net.Amend(0, net.Retag(ms[1], "")), nil, nil)
}

// BenchmarkReviewOfAllPeers is what a change of authority costs a server with 20,000 peers, and what 1,000 new rules add to that.
func BenchmarkReviewOfAllPeers(b *testing.B) {
	net := trusttest.New(1, 4)
	var members []*trusttest.Machine
	for depot := range 200 {
		members = append(members, net.Enrol(0, fmt.Sprint("depot", depot), 100)...)
	}
	m, own := newMachine(), net.Credential(members[0])
	m.Show(own)
	m.meet(b, net, viewOf(net), members[1:])
	var port uint16
	for _, count := range []int{0, 1000} {
		b.Run(fmt.Sprint(count, " rules"), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				list := make([]rules.Rule, count)
				for i := range list {
					port++
					list[i] = rules.Rule{Name: fmt.Sprint(i), Ports: rules.Range(rules.TCP, port, port)}
				}
				if count > 0 {
					net.Commit(net.SetRules(twoTags, enforcing(list...)))
				}
				v := viewOf(net)
				b.StartTimer()
				m.Review(v, gate.Scope{}, own)
			}
		})
	}
}
