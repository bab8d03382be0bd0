package agent_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

// A relayedFleet has public relays, and depots that are each behind a NAT. Its tunnels carry no Calls, so every contact is on a link or a circuit.
type relayedFleet struct {
	*fleet
	relays  []*machine
	tunnels map[*machine]*pathTunnel
}

func newRelayedFleet(t *testing.T, seed uint64, relays int) *relayedFleet {
	f := &relayedFleet{fleet: newFleet(t, seed, 0), tunnels: map[*machine]*pathTunnel{}}
	f.world.Network.Delay = 10 * time.Millisecond
	f.relays = f.depot("hub", relays, nil)
	f.name(f.relays...)
	return f
}

func (f *relayedFleet) name(relays ...*machine) {
	f.commit(f.net.Set(func(s *trust.Settings) {
		s.Relays = nil
		for _, m := range relays {
			s.Relays = append(s.Relays, trust.Relay{Machine: f.net.Credential(m.keys).Target(), Addresses: []netip.AddrPort{m.node.Address()}})
		}
	}))
	f.world.Run(3 * time.Second)
}

func (f *relayedFleet) depot(name string, count int, nat *sim.NAT) (added []*machine) {
	keys := f.net.Enrol(0, name, count)
	f.publish()
	for _, k := range keys {
		d := disktest.NewMemory()
		must(agent.ProvisionHead(d, f.net.State))
		must(agent.Provision(d, agent.Machine{Identity: k.Identity, NodeSecret: k.NodeSecret, Credential: f.net.Credential(k), Genesis: f.net.Genesis}))
		m := f.add(d, k.Application.Address)
		t := &pathTunnel{fakeTunnel: fakeTunnel{peers: map[netip.Addr]fakePeer{}}, fleet: f, machine: m, paths: map[netip.AddrPort][]lane.Path{}}
		m.keys, m.config.Tunnel, f.tunnels[m] = k, t, t
		m.node.Stopped = func() { clear(t.peers); clear(t.paths) }
		if nat != nil {
			m.node.Hide(nat)
		}
		m.node.Restart()
		added = append(added, m)
	}
	return added
}

func (f *relayedFleet) hidden(name string, count int) []*machine {
	added := f.depot(name, count, sim.NewNAT(netip.AddrFrom4([4]byte{192, 0, 2, byte(len(f.machines))})))
	f.world.Run(8 * time.Second)
	return added
}

// A pathTunnel sends one kind of datagram, which counts at the other end only if WireGuard would take it.
type pathTunnel struct {
	fakeTunnel
	fleet   *relayedFleet
	machine *machine
	paths   map[netip.AddrPort][]lane.Path
	noUDP   bool
	got     int
	lastGot time.Duration
}

func (t *pathTunnel) HeardWithin(_ netip.Addr, d time.Duration) bool {
	return t.got > 0 && t.fleet.world.Elapsed()-t.lastGot < d
}

func (t *pathTunnel) SetPaths(standIn netip.AddrPort, paths []lane.Path) { t.paths[standIn] = paths }

func (t *pathTunnel) Deliver(_ netip.AddrPort, datagrams [][]byte) {
	for _, datagram := range datagrams {
		for _, peer := range t.peers {
			if lane.TagOf(datagram) == 0 && slices.Equal(datagram[4:], slices.Concat(peer.Key[:], t.key[:])) {
				t.got, t.lastGot = t.got+1, t.fleet.world.Elapsed()
			}
		}
	}
}

func (t *pathTunnel) sendTo(to *pathTunnel) {
	peer, known := t.peers[to.address]
	if !known {
		t.events.Need(to.address)
		return
	}
	datagram := slices.Concat([]byte{4, 0, 0, 0}, t.key[:], peer.Key[:])
	if paths := t.paths[peer.Endpoint]; len(paths) == 0 {
		if !t.noUDP && !to.noUDP && !lane.IsStandIn(peer.Endpoint) {
			to.Deliver(peer.Endpoint, [][]byte{datagram})
		}
	} else {
		paths[len(paths)-1].Carry([][]byte{datagram})
	}
}

// passes sends until a datagram arrives, and reports silence as a real tunnel would.
func (f *relayedFleet) passes(from, to *machine, limit time.Duration) bool {
	const step, silentAfter = 100 * time.Millisecond, 1500 * time.Millisecond
	sender, receiver := f.tunnels[from], f.tunnels[to]
	for waited, before := time.Duration(0), receiver.got; waited < limit; waited += step {
		sender.sendTo(receiver)
		if _, live := sender.peers[receiver.address]; live && waited >= silentAfter && (waited-silentAfter)%time.Second == 0 {
			sender.events.Silent(receiver.address)
		}
		if f.world.Run(step); receiver.got > before {
			return true
		}
	}
	return false
}

func (f *relayedFleet) converse(a, b *machine, limit time.Duration) {
	f.Helper()
	if !f.passes(a, b, limit) || !f.passes(b, a, limit) {
		f.Fatalf("%s and %s do not talk within %v: %v", a.node, b.node, limit, f.reach(a, f.tunnels[b].address))
	}
}

func (f *relayedFleet) via(from, to *machine) (via circuit.Via, relay *machine) {
	f.Helper()
	via, relayed := from.Via(f.tunnels[to].address)
	if !relayed {
		f.Fatalf("%s does not reach %s through a relay", from.node, to.node)
	}
	return via, f.relays[slices.IndexFunc(f.relays, func(m *machine) bool { return m.node.Key == via.Relay.Identity })]
}

// firstRelay returns the one through which a machine is called first.
func (f *relayedFleet) firstRelay(caller, callee *machine) *machine {
	first := circuit.From(circuit.Ranked(&f.net.State.Sight, trust.DepotOf(f.net.Credential(callee.keys).Depot)), f.net.Credential(caller.keys).Slot)[0]
	return f.relays[slices.IndexFunc(f.relays, func(m *machine) bool { return m.node.Key == first.Machine.Identity })]
}

func TestHiddenMachinesTalkThroughARelayWithTheCoordinatorDead(t *testing.T) {
	f := newRelayedFleet(t, 1, 2)
	leeds, york := f.hidden("leeds", 5), f.hidden("york", 5)
	f.replica.Crash()
	f.tunnels[york[3]].noUDP = true
	f.converse(leeds[4], york[4], time.Second)
	f.converse(leeds[4], york[3], time.Second)
	f.converse(f.relays[0], york[0], time.Second)
	f.world.Run(time.Second)
	f.converse(leeds[4], york[4], 100*time.Millisecond)
	f.converse(leeds[4], york[3], 100*time.Millisecond)
	if via, relay := f.via(leeds[4], york[4]); via.Name != f.net.Credential(relay.keys).Name {
		t.Errorf("the path is %+v", via)
	}
	f.converse(leeds[2], leeds[3], time.Second)
	if _, relayed := leeds[2].Via(f.tunnels[leeds[3]].address); relayed {
		t.Error("neighbours go through a relay")
	}

	leeds[4].node.Restart()
	york[4].node.Restart()
	f.converse(leeds[4], york[4], 5*time.Second)
}

func TestCallsThatCrossLeaveAPathBothWays(t *testing.T) {
	f := newRelayedFleet(t, 2, 3)
	f.world.Network.Jitter = 20 * time.Millisecond
	leeds, york := f.hidden("leeds", 6), f.hidden("york", 6)
	for i := range leeds {
		f.tunnels[leeds[i]].sendTo(f.tunnels[york[i]])
		f.tunnels[york[i]].sendTo(f.tunnels[leeds[i]])
		f.world.Run(10 * time.Second)
		f.converse(leeds[i], york[i], 100*time.Millisecond)
	}
}

func TestAMachineWithoutUDPReachesAPublicOneThroughARelay(t *testing.T) {
	f := newRelayedFleet(t, 3, 1)
	server, till := f.depot("centre", 1, nil)[0], f.hidden("leeds", 1)[0]
	f.tunnels[till].noUDP = true
	f.converse(till, server, 3*time.Second)
	f.via(till, server)
	f.converse(till, f.relays[0], 5*time.Second)
}

func TestARingPassesFrozenRootsAndReachesNoOtherLeaf(t *testing.T) {
	f := newRelayedFleet(t, 4, 1)
	caller, york := f.hidden("leeds", 1)[0], f.hidden("york", 140)
	rung := map[*sim.Node]bool{}
	f.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		if _, rings := m.(*wire.Ring); rings {
			rung[to] = true
		}
		return true
	}
	f.converse(caller, york[139], time.Second) // two levels below the roots
	for _, leaf := range york[wire.MaxDoors:139] {
		if rung[leaf.node] || leaf.node.LinkedTo(f.relays[0].node) {
			t.Fatalf("the idle leaf %s was rung, or has a link to the relay", leaf.node)
		}
	}
	york[0].node.Pause()
	f.converse(caller, york[138], time.Second)
	york[1].node.Pause()
	f.converse(caller, york[137], time.Second)
}

func TestTrafficOutlivesItsRelay(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*relayedFleet, *machine)
		limit time.Duration
	}{
		"crashes": {func(_ *relayedFleet, m *machine) { m.node.Crash() }, time.Second},
		"freezes": {func(_ *relayedFleet, m *machine) { m.node.Pause() }, 3 * time.Second},
		"swallows datagrams": {func(f *relayedFleet, m *machine) {
			f.world.Intercept = func(from, _ *sim.Node, message wire.Message) bool {
				_, carried := message.(*wire.Carried)
				return !carried || from != m.node
			}
		}, 3 * time.Second},
		"is removed": {func(f *relayedFleet, m *machine) {
			f.name(slices.DeleteFunc(slices.Clone(f.relays), func(other *machine) bool { return other == m })...)
		}, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRelayedFleet(t, 5, 2)
			a, b := f.hidden("leeds", 3)[2], f.hidden("york", 3)[2]
			f.converse(a, b, time.Second)
			f.world.Run(5 * time.Second)
			_, first := f.via(a, b)
			c.fault(f, first)
			f.converse(a, b, c.limit)
			if _, second := f.via(a, b); second == first {
				t.Error("the path has not changed")
			}
		})
	}
}

func TestALyingRelayOnlyDelaysACall(t *testing.T) {
	for name, lie := range map[string]func(m wire.Message, other uint32, earlier *[]byte) bool{
		"drops rings":  func(m wire.Message, _ uint32, _ *[]byte) bool { _, is := m.(*wire.Ring); return !is },
		"drops pieces": func(m wire.Message, _ uint32, _ *[]byte) bool { _, is := m.(*wire.Spliced); return !is },
		"calls another machine": func(m wire.Message, other uint32, _ *[]byte) bool {
			if call, is := m.(*wire.Call); is && call.Ticket == 0 {
				call.Callee = other
			}
			return true
		},
		"repeats a piece": func(m wire.Message, _ uint32, earlier *[]byte) bool {
			if piece, is := m.(*wire.Spliced); is && *earlier == nil {
				*earlier = piece.Data
			} else if is {
				piece.Data = *earlier
			}
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRelayedFleet(t, 6, 2)
			a, york := f.hidden("leeds", 3)[2], f.hidden("york", 4)
			b, bystander, liar := york[2], york[3], f.firstRelay(a, york[2])
			var earlier []byte
			f.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
				return from != liar.node && to != liar.node || lie(m, f.net.Credential(bystander.keys).Slot, &earlier)
			}
			f.converse(a, b, 2*time.Second)
			if _, relay := f.via(a, b); relay == liar || len(f.tunnels[a].peers) != 1 {
				t.Errorf("the call went through the liar, or the caller has %d peers", len(f.tunnels[a].peers))
			}
		})
	}
}

// An impostor is a relay that answers each call itself, and shows a credential that is not its own.
type impostor struct {
	env        node.Env
	own, shown trust.Credential
	inlets     map[node.Link]node.Inlet
	greeted    int
}

func (*impostor) Opened(node.Link)        {}
func (*impostor) Closed(node.Link, error) {}

func (i *impostor) Received(link node.Link, message wire.Message) {
	switch m := message.(type) {
	case *wire.Call:
		node.Send(link, &wire.Introduce{Credentials: []trust.Credential{i.own}})
		node.Send(link, &wire.Joined{Relay: i.own})
		_, i.inlets[link] = i.env.Nest(node.Nesting{Send: func(piece *wire.Spliced) { node.Send(link, piece) }}, trust.PublicKey{}, nil)
	case *wire.Spliced:
		i.inlets[link].Take(m)
	case *wire.Hello:
		i.greeted++
		node.Send(link, &wire.Hello{Credential: i.shown, Height: 1 << 20, TunnelPort: 1})
	}
}

func TestARelayCannotPoseAsTheCallee(t *testing.T) {
	for _, ownIdentity := range []bool{false, true} {
		t.Run(fmt.Sprint(ownIdentity), func(t *testing.T) {
			f := newRelayedFleet(t, 12, 2)
			a, b := f.hidden("leeds", 1)[0], f.hidden("york", 1)[0]
			liar := f.firstRelay(a, b)
			fake := &impostor{own: *f.net.Credential(liar.keys), shown: *f.net.Credential(b.keys), inlets: map[node.Link]node.Inlet{}}
			if ownIdentity {
				fake.shown.Identity = liar.node.Key
			}
			address := liar.node.Address()
			liar.node.Crash()
			liar.node.Move(netip.AddrPort{})
			f.world.Add("impostor", address, liar.node.Key, func(env node.Env) error {
				fake.env = env
				env.Accept(fake)
				return nil
			})
			if err := f.reach(a, f.tunnels[b].address); err != nil || fake.greeted == 0 {
				t.Fatalf("after %d greetings to the impostor: %v", fake.greeted, err)
			}
			if _, relay := f.via(a, b); relay == liar {
				t.Error("the impostor was let in")
			}
			f.converse(a, b, 200*time.Millisecond)
		})
	}
}

func TestADenialAtARelayReachesHiddenDepotsAndEndsTheCircuit(t *testing.T) {
	f := newRelayedFleet(t, 8, 1)
	leeds, york := f.hidden("leeds", 4), f.hidden("york", 4)
	thief, victim, relay := leeds[3], york[3], f.relays[0]
	f.converse(thief, victim, time.Second)
	f.replica.Crash()
	f.world.Intercept = func(_, to *sim.Node, m wire.Message) bool { // a thief ignores its denial
		_, denies := m.(*wire.Denial)
		return !denies || to != thief.node
	}
	must(relay.Deny(f.denialOf(0, thief)))
	if circuits := relay.Relaying().Circuits; circuits != 0 {
		t.Errorf("the relay keeps %d circuits", circuits)
	}
	f.world.Run(100 * time.Millisecond)
	if victim.Blocklist().Len() != 1 || f.passes(thief, victim, 10*time.Second) || f.passes(thief, york[2], 10*time.Second) || relay.Relaying().Circuits != 0 {
		t.Error("the thief still gets through, or the depot has not heard")
	}
}

// A rawCaller sends one Call on a link of its own, and keeps the answer.
type rawCaller struct{ answer wire.Message }

func (*rawCaller) Opened(node.Link)        {}
func (*rawCaller) Closed(node.Link, error) {}

func (c *rawCaller) Received(_ node.Link, m wire.Message) {
	switch m.(type) {
	case *wire.Joined, *wire.Declined:
		c.answer = m
	}
}

func (f *relayedFleet) callAs(key trust.PublicKey, call wire.Call, times int) (declined map[wire.DeclineReason]int) {
	callers := make([]rawCaller, times)
	f.world.Add(fmt.Sprint("caller-", f.spares), f.spareAddress(), key, func(env node.Env) error {
		for i := range callers {
			node.Send(env.Dial(f.relays[0].node.Address().String(), trust.PublicKey{}, &callers[i]), &call)
		}
		return nil
	})
	f.world.Run(6 * time.Second)
	declined = map[wire.DeclineReason]int{}
	for _, c := range callers {
		if m, is := c.answer.(*wire.Declined); is {
			declined[m.Reason]++
		}
	}
	return declined
}

func TestARelayServesOnlyMembersAndLimitsEach(t *testing.T) {
	f := newRelayedFleet(t, 9, 1)
	york := f.hidden("york", 4)
	member, revoked, callee := *f.net.Credential(york[1].keys), *f.net.Credential(york[2].keys), f.net.Credential(york[0].keys).Slot
	f.commit(f.net.Revoke(0, york[2].keys))
	f.world.Run(2 * time.Second)
	rings := 0
	f.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		_, is := m.(*wire.Ring)
		if is {
			rings++
		}
		return !is
	}
	outsider, forged := trust.PublicKey{1}, member
	forged.Identity = outsider
	for name, declined := range map[string]map[wire.DeclineReason]int{
		"another's credential": f.callAs(outsider, wire.Call{Credential: member, Callee: callee}, 1),
		"a forged credential":  f.callAs(outsider, wire.Call{Credential: forged, Callee: callee}, 1),
		"a revoked machine":    f.callAs(revoked.Identity, wire.Call{Credential: revoked, Callee: callee}, 1),
	} {
		if declined[wire.NotServed] != 1 || rings > 0 {
			t.Errorf("%s: declined %v after %d rings", name, declined, rings)
		}
	}
	if declined := f.callAs(member.Identity, wire.Call{Credential: member, Callee: callee}, 1200); declined[wire.TooManyCalls] < 150 || declined[wire.NoAnswer] < 1024 {
		t.Errorf("of a flood of calls, it declined %v", declined)
	}
	f.world.Intercept = nil
	f.converse(f.hidden("leeds", 1)[0], york[3], time.Second)
}

func TestWithoutRelaysAHiddenMachineCannotBeCalled(t *testing.T) {
	f := newRelayedFleet(t, 10, 1)
	a, b := f.hidden("leeds", 1)[0], f.hidden("york", 1)[0]
	f.converse(a, b, time.Second)
	f.name()
	if err := f.reach(a, f.tunnels[b].address); !errors.Is(err, agent.ErrUnreachable) || f.relays[0].Relaying().Relaying {
		t.Errorf("with no relay named: %v", err)
	}
}

func TestARotationKeepsARelayedPairTalking(t *testing.T) {
	f := newRelayedFleet(t, 11, 1)
	a, b := f.hidden("leeds", 3)[2], f.hidden("york", 3)[2]
	f.converse(a, b, time.Second)
	for _, m := range []*machine{a, b, f.relays[0]} {
		f.rotate(m)
		f.converse(a, b, 3*time.Second)
		f.world.Run(5 * time.Second)
		f.converse(b, a, time.Second)
	}
}
