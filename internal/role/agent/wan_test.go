package agent_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

const oneWay, relayPort = 25 * time.Millisecond, 7413

// A wan is a fleet whose contacts and traffic cross the simulated NATs as datagrams.
type wan struct {
	*fleet
	relays []*site
	// hellos counts the ends of contacts on links, direct or through a relay, and compares counts the comparisons.
	hellos, compares int
	// passes, if set, may drop each datagram that a tunnel or a relay sends.
	passes func(from *site, to netip.AddrPort, datagram []byte) bool
}

// A site is one machine of a wan. It is its agent's Tunnel and Forwarder, and its one kind
// of packet counts at the other end only if WireGuard would take it.
type site struct {
	fakeTunnel
	m   *machine
	wan *wan
	nat *sim.NAT

	socket *sim.Socket
	paths  map[netip.AddrPort][]lane.Path
	// resets counts the sessions that were begun, and got the packets that came.
	resets, got    int
	added, lastGot time.Duration
	// gotFrom has when the last packet came from each peer, and peerCost is how long adding one takes.
	gotFrom  map[netip.Addr]time.Duration
	peerCost time.Duration

	relaying *sim.Socket
	handlers lane.Events
	routes   map[lane.Tag]lane.Route
	// listening are the ports that it was last told to open.
	listening []uint16
}

func newWAN(t *testing.T, seed uint64, relays int, edits ...func(*trust.Authority)) *wan {
	w := &wan{fleet: newFleetOf(t, seed, 4, 0, edits...)}
	w.world.Network = sim.Network{Delay: oneWay}
	w.net.Clock = w.date
	w.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		switch m.(type) {
		case *wire.Hello, *wire.Call:
			w.hellos++
		case *wire.Compare:
			w.compares++
		}
		return true
	}
	if relays > 0 {
		w.relays = w.depot("hub", relays, nil)
		w.name(w.relays...)
	}
	return w
}

func (w *wan) name(relays ...*site) {
	w.commit(w.net.Set(func(s *trust.Settings) {
		s.Relays = nil
		for _, r := range relays {
			own := r.m.node.Address()
			s.Relays = append(s.Relays, trust.Relay{Machine: r.credential().Target(), Addresses: []netip.AddrPort{netip.AddrPortFrom(own.Addr(), relayPort), own}})
		}
	}))
	w.world.Run(3 * time.Second)
}

func (w *wan) depot(name string, count int, nat *sim.NAT) []*site {
	added := w.start(name, count, nat)
	w.world.Run(8 * time.Second)
	return added
}

// start is depot without the time to settle.
func (w *wan) start(name string, count int, nat *sim.NAT) (added []*site) {
	keys := w.net.Enrol(0, name, count)
	w.publish()
	for _, k := range keys {
		d := disktest.NewMemory()
		must(agent.ProvisionHead(d, w.net.State))
		must(agent.Provision(d, agent.Machine{Identity: k.Identity, NodeSecret: k.NodeSecret, Credential: w.net.Credential(k), Genesis: w.net.Genesis}))
		s := &site{m: w.add(d, k.Application.Address), wan: w, nat: nat}
		s.m.keys, s.m.config.Tunnel, s.m.config.Forwarder = k, s, s
		if nat != nil {
			s.m.node.Hide(nat)
		}
		s.m.node.Restart()
		added = append(added, s)
	}
	return added
}

// leaf returns a machine that is no root, in a new depot behind a kind of NAT.
func (w *wan) leaf(name, kind string) *site {
	var nat *sim.NAT
	if kind != "public" {
		nat = sim.NewNAT(netip.AddrFrom4([4]byte{192, 0, 2, byte(len(w.machines))}))
		nat.RandomPorts, nat.NoSockets = kind == "random", kind == "no UDP"
	}
	return w.depot(name, 3, nat)[2]
}

func (s *site) credential() *trust.Credential { return s.wan.net.Credential(s.m.keys) }

// SetEvents is called at each start.
func (s *site) SetEvents(events tunnel.Events) {
	s.fakeTunnel = fakeTunnel{events: events, peers: map[netip.Addr]fakePeer{}}
	s.paths, s.routes = map[netip.AddrPort][]lane.Path{}, map[lane.Tag]lane.Route{}
	s.socket = s.m.node.OpenSocket(s.Port(), s.receive)
}

func (s *site) AddPeer(peer tunnel.Peer) error {
	s.resets, s.added = s.resets+1, s.wan.world.Elapsed()
	if s.peerCost > 0 {
		s.m.node.Block(s.peerCost)
	}
	return s.fakeTunnel.AddPeer(peer)
}

func (s *site) HeardWithin(peer netip.Addr, d time.Duration) bool {
	if at, got := s.gotFrom[peer]; s.gotFrom != nil {
		return got && s.wan.world.Elapsed()-at < d
	}
	return s.got > 0 && s.wan.world.Elapsed()-s.lastGot < d
}

func (*site) Listen()                                              {}
func (s *site) SetPaths(standIn netip.AddrPort, paths []lane.Path) { s.paths[standIn] = paths }
func (s *site) SendDatagram(to lane.Origin, datagram []byte)       { s.sendFrom(s.socket, to.From, datagram) }

func (s *site) sendFrom(socket *sim.Socket, to netip.AddrPort, datagram []byte) {
	if s.wan.passes == nil || s.wan.passes(s, to, datagram) {
		socket.Send(to, datagram)
	}
}

func (s *site) Deliver(_ netip.AddrPort, datagrams [][]byte) {
	for _, peer := range s.peers {
		if slices.Equal(datagrams[0][4:], slices.Concat(peer.Key[:], s.key[:])) {
			s.got, s.lastGot = s.got+1, s.wan.world.Elapsed()
			if s.gotFrom != nil {
				s.gotFrom[peer.Address] = s.lastGot
			}
		}
	}
}

func (s *site) receive(from netip.AddrPort, datagram []byte) {
	tag := lane.TagOf(datagram)
	if lane.TypeOf(datagram) != 0 {
		s.events.Datagram(lane.Origin{From: from}, datagram, func() {})
		return
	} else if tag == 0 {
		s.Deliver(from, [][]byte{datagram})
		return
	}
	for _, paths := range s.paths {
		if slices.ContainsFunc(paths, func(p lane.Path) bool { return p.To == from && p.Tag == tag }) {
			s.Deliver(from, [][]byte{datagram})
		}
	}
}

func (s *site) sendPacket(to *site) {
	peer, known := s.peers[to.address]
	packet, paths := slices.Concat([]byte{4, 0, 0, 0}, s.key[:], peer.Key[:]), s.paths[peer.Endpoint]
	switch {
	case !known:
		s.events.Need(to.address)
	case len(paths) == 0:
		s.sendFrom(s.socket, peer.Endpoint, packet)
	case paths[len(paths)-1].Bound:
		paths[len(paths)-1].Tag.Mark(packet)
		s.sendFrom(s.socket, paths[len(paths)-1].To, packet)
	default:
		paths[len(paths)-1].Carry([][]byte{packet})
	}
}

func (s *site) Open(ports []uint16, events lane.Events) error {
	s.listening = ports
	s.handlers, s.relaying = events, s.m.node.OpenSocket(relayPort, s.forward)
	return nil
}

func (s *site) SetRoute(tag lane.Tag, route lane.Route) { s.routes[tag] = route }
func (s *site) DropRoute(tag lane.Tag)                  { delete(s.routes, tag) }

func (s *site) Send(to lane.Origin, datagrams [][]byte) {
	for _, datagram := range datagrams {
		s.sendFrom(s.relaying, to.From, datagram)
	}
}

func (s *site) forward(from netip.AddrPort, datagram []byte) {
	switch route := s.routes[lane.TagOf(datagram)]; {
	case lane.TypeOf(datagram) == lane.Request:
		s.handlers.Requested(lane.Origin{From: from}, datagram, 0)
	case from != route.From:
	case route.To.From.IsValid() && lane.IsWireGuard(datagram):
		route.Tag.Mark(datagram)
		s.Send(route.To, [][]byte{datagram})
	default:
		s.handlers.Stranded(lane.TagOf(datagram), [][]byte{datagram})
	}
}

// stream has one machine send for a time, and the other reply. It reports silence as a real
// tunnel would, and returns the longest time for which no reply came.
func (w *wan) stream(from, to *site, lasting time.Duration) (longest time.Duration) {
	const step, silentAfter = oneWay, 1500 * time.Millisecond
	asked, replied := to.got, from.got
	for silence := time.Duration(0); lasting > 0; lasting -= step {
		from.sendPacket(to)
		if _, live := from.peers[to.address]; live && silence >= silentAfter && (silence-silentAfter)%time.Second == 0 {
			from.events.Silent(to.address)
		}
		w.world.Run(step)
		if to.got > asked {
			to.sendPacket(from)
		}
		silence += step
		longest = max(longest, silence)
		if from.got > replied {
			silence = 0
		}
		asked, replied = to.got, from.got
	}
	return longest
}

// flows wants a stream to have no gap longer than a limit, and then to take one path at both ends.
func (w *wan) flows(from, to *site, limit time.Duration, path string) {
	w.Helper()
	if gap := w.stream(from, to, limit+3*time.Second); gap > limit {
		w.Fatalf("no reply for %v, and the limit is %v", gap, limit)
	}
	if out, back := from.pathTo(to), to.pathTo(from); out != path || back != path {
		w.Fatalf("the path is %s out and %s back, and not %s", out, back, path)
	}
}

func (s *site) pathTo(other *site) string {
	switch via, relayed := s.m.Via(other.address); {
	case !relayed:
		return "direct"
	case via.UDP:
		return "relayed"
	}
	return "on a link"
}

func (w *wan) relayWith(identity trust.PublicKey) *site {
	return w.relays[slices.IndexFunc(w.relays, func(r *site) bool { return r.m.node.Key == identity })]
}

// firstRelay returns the one through which a machine is called first.
func (w *wan) firstRelay(caller, callee *site) *site {
	return w.relayWith(circuit.From(circuit.Ranked(&w.net.State.Sight, trust.DepotOf(callee.credential().Depot)), caller.credential().Slot)[0].Machine.Identity)
}

// date is that of a new block. It is the true time once there is a handheld, which doubts its relays if their blocks seem old.
func (w *wan) date() time.Time {
	if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.config.HostHas != nil }) {
		return sim.Epoch.Add(w.world.Elapsed())
	}
	return time.UnixMilli(0).Add(w.world.Elapsed())
}
