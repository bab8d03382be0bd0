package gate_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/role/agent/gate"
)

// A machine is a gate with a tunnel that only notes its peers.
type machine struct {
	*gate.Gate
	open   map[netip.Addr]bool
	parted []netip.Prefix
}

func newMachine(met ...*trust.Credential) *machine {
	m := &machine{open: map[netip.Addr]bool{}}
	m.Gate = gate.New(gate.Config{Tunnel: m, Release: func(uint32) {}, Met: met, Parted: func(p netip.Prefix) { m.parted = append(m.parted, p) }})
	return m
}

func (m *machine) AddPeer(p tunnel.Peer) error   { m.open[p.Address] = true; return nil }
func (m *machine) ChangeTerms([]tunnel.Peer)     {}
func (m *machine) RemovePeer(address netip.Addr) { delete(m.open, address) }

func (m *machine) add(v gate.View, k *trust.Credential, pass gate.Pass) error {
	return m.Add(v, &gate.Live{Peer: gate.Peer{Credential: k}, Pass: pass}, func() error { return nil })
}

// meet makes live peers of some members.
func (m *machine) meet(tb testing.TB, net *trusttest.Network, v gate.View, members []*trusttest.Machine) {
	m.Review(v, gate.Scope{}, nil)
	for _, member := range members {
		k := net.Credential(member)
		if err := m.add(v, k, trusttest.Must(v.Judge(k))); err != nil {
			tb.Fatal(err)
		}
	}
}

func viewOf(net *trusttest.Network) gate.View {
	return gate.View{Verifier: net.Verifier, Head: &net.State.Sight, Denials: blocklist.New(&net.State.Sight)}
}

func denialOf(net *trusttest.Network, signer trust.SignerID, m *trusttest.Machine) trust.Denial {
	return net.Deny(signer, net.Credential(m).Target())
}

func TestP1AReviewOfTheNamedSlotsDoesAllThatAReviewOfEveryPeerDoes(t *testing.T) {
	for seed := range uint64(8) {
		net, random := trusttest.New(seed, 4), rand.New(rand.NewPCG(seed, 0))
		members := slices.Concat(net.Enrol(0, "north", 20), net.Enrol(3, "south", 20))
		v, narrow, wide := viewOf(net), newMachine(), newMachine()
		random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		for _, m := range []*machine{narrow, wide} {
			m.meet(t, net, v, members)
			for i := 0; i < len(members); i += 3 {
				m.Idle(net.Credential(members[i]).Host())
			}
		}
		commit := func(u trust.Update) gate.Scope {
			last, applied := v.Head, net.Commit(u)
			v.Head = &net.State.Sight
			return gate.OfBlocks([]trust.Applied{applied}, last, v)
		}
		for step, member := range members[:24] {
			var scope gate.Scope
			address := net.Credential(member).MeshAddress()
			switch choice := random.IntN(3); {
			case step == 23:
				scope, address = commit(net.Remove(3, 0, 0, true)), netip.Addr{}
			case choice == 0:
				scope = commit(net.Rotate(member))
			case choice == 1:
				scope = commit(net.Leave(member))
			default:
				d := denialOf(net, trust.SignerID(step%3), member)
				if err := v.Denials.Add(net.Verifier, d)[0].Err; err != nil {
					panic(err)
				}
				scope = gate.OfDenial(d, v.Head)
			}
			denied, want := narrow.Review(v, scope, nil), wide.Review(v, gate.Scope{}, nil)
			if narrow.open[address] || !maps.Equal(narrow.open, wide.open) || !slices.Equal(narrow.parted, wide.parted) || len(denied) != len(want) {
				t.Fatalf("seed %d, step %d: %d peers and %d partings, want %d and %d", seed, step, len(narrow.open), len(narrow.parted), len(wide.open), len(wide.parted))
			}
		}
	}
}

func TestP1AChangeThatNoScopeNamedIsNotMissed(t *testing.T) {
	for _, change := range []string{"head", "floor"} {
		net, m := trusttest.New(1, 4), newMachine()
		members := net.Enrol(0, "north", 2)
		v := viewOf(net)
		m.meet(t, net, v, members[:1])
		if change == "head" {
			net.Commit(net.Leave(members[0]))
			v.Head = &net.State.Sight
		} else {
			v.Floor = v.Head.Height() + 1
		}
		m.Review(v, gate.OfDenial(denialOf(net, 0, members[1]), v.Head), nil)
		if len(m.open) != 0 {
			t.Errorf("a peer outlasts a change of the %s", change)
		}
	}
}

func TestP1APassFromBeforeADenialLetsNobodyIn(t *testing.T) {
	net, m := trusttest.New(1, 4), newMachine()
	member := net.Enrol(0, "north", 1)[0]
	v, k := viewOf(net), net.Credential(member)
	pass := trusttest.Must(v.Judge(k))
	if err := v.Denials.Add(net.Verifier, denialOf(net, 0, member))[0].Err; err != nil {
		panic(err)
	}
	if err := m.add(v, k, pass); !errors.Is(err, trust.ErrDenied) || len(m.open) != 0 {
		t.Fatalf("%d peers: %v", len(m.open), err)
	}
}

// BenchmarkDenialAmongThreeThousandPeers finds that a denial is against none of them.
func BenchmarkDenialAmongThreeThousandPeers(b *testing.B) {
	net, m := trusttest.New(1, 12), newMachine()
	members := net.Enrol(0, "north", 3001)
	v, d := viewOf(net), denialOf(net, 0, members[3000])
	m.meet(b, net, v, members[:3000])
	if err := v.Denials.Add(net.Verifier, d)[0].Err; err != nil {
		panic(err)
	}
	for name, news := range map[string]trust.Denial{"by look-up": d, "by walking": nil} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				m.Review(v, gate.OfDenial(news, v.Head), nil)
			}
		})
	}
}
