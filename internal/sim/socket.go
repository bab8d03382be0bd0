package sim

import (
	"net/netip"
	"slices"
	"time"
)

// firstMappedPort is above the outside ports that a NAT gives its nodes' links and probes.
const firstMappedPort = 1 << 15

// A Socket is a further datagram port on a node's IP address, such as WireGuard's. It can exchange datagrams
// with other sockets and with any node's probes. It works until the run of the program that opened it ends.
type Socket struct {
	process *process
	port    uint16
	receive func(from netip.AddrPort, datagram []byte)
}

// A mapping is an outside port of a NAT. It lets in only those that the socket has lately sent to from that port.
type mapping struct {
	socket *Socket
	port   uint16
	flows  map[netip.AddrPort]time.Duration
}

type mappingKey struct {
	socket *Socket
	// to is set only by a NAT with random ports.
	to netip.AddrPort
}

// OpenSocket opens a port for the running program. Receive is called as one of its callbacks.
func (n *Node) OpenSocket(port uint16, receive func(from netip.AddrPort, datagram []byte)) *Socket {
	s := &Socket{n.process, port, receive}
	n.world.sockets = append(slices.DeleteFunc(n.world.sockets, func(old *Socket) bool {
		return !old.process.alive() || old.process == s.process && old.port == port
	}), s)
	return s
}

// Send sends a datagram, which may be lost as a probe may.
func (s *Socket) Send(to netip.AddrPort, datagram []byte) {
	p, w, n := s.process, s.process.world, s.process.node
	if !p.alive() {
		return
	}
	p.charge(n.Costs.Send)
	from := netip.AddrPortFrom(n.address.Addr(), s.port)
	if n.nat != nil && n.nat.inside[to] == nil && w.socketAt(n.nat, to) == nil {
		from = n.nat.mapOut(s, to, w.now)
	}
	if !from.IsValid() || w.chance(w.Network.Loss) {
		return
	}
	datagram = slices.Clone(datagram)
	w.After(p.lead()+w.latency(), func() {
		if other, _ := n.nodeAt(to); other == nil {
			w.toSocket(n, from, to, datagram)
		} else if n.CanDial(other) && other.process != nil && other.process.probes != nil {
			w.deliver(n, other.process, datagram, func() { other.process.probes(from, datagram) })
		}
	})
}

func (w *World) socketAt(site *NAT, address netip.AddrPort) *Socket {
	for _, s := range w.sockets {
		if n := s.process.node; s.port == address.Port() && n.address.Addr() == address.Addr() && n.nat == site && s.process.alive() {
			return s
		}
	}
	return nil
}

// seenAt returns the address that the node's probes come from, for the socket at an address.
func (n *Node) seenAt(socket netip.AddrPort) netip.AddrPort {
	if n.world.socketAt(n.nat, socket) != nil {
		return n.address
	}
	return n.seenBy(nil)
}

// toSocket delivers a datagram to the socket that an address means to its sender, if any.
func (w *World) toSocket(sender *Node, from, to netip.AddrPort, datagram []byte) {
	s := w.socketAt(sender.nat, to)
	if s == nil {
		s = w.socketAt(nil, to)
	}
	for i := 0; s == nil && i < len(w.sockets); i++ {
		if nat := w.sockets[i].process.node.nat; nat != nil && nat != sender.nat { // there is no hairpin
			s = nat.mapIn(from, to, w.now)
		}
	}
	if s != nil {
		w.deliver(sender, s.process, datagram, func() { s.receive(from, datagram) })
	}
}

// deliver takes a datagram across the two nodes' uplinks.
func (w *World) deliver(from *Node, receiver *process, datagram []byte, receive func()) {
	to := receiver.node
	if !w.Reaches(from, to) || w.censors(from, to, datagram) {
		return
	}
	w.record(to, datagram)
	w.Meter(from, to, Probe, len(datagram))
	if from.Uplink == to.Uplink {
		receiver.callAs(receiver.rankOf(datagram), receive)
	} else if !w.overflows(from, to) {
		w.After(w.cross(from, to, len(datagram))-w.now, func() { receiver.callAs(receiver.rankOf(datagram), receive) })
	}
}

// mapOut returns the outside address of a socket's datagram, or none if the NAT drops it.
func (nat *NAT) mapOut(s *Socket, to netip.AddrPort, now time.Duration) netip.AddrPort {
	if nat.NoSockets {
		return netip.AddrPort{}
	}
	key := mappingKey{socket: s}
	if nat.RandomPorts {
		key.to = to
	}
	m := nat.mappings[key]
	if m == nil {
		nat.mapped++
		m = &mapping{s, firstMappedPort + nat.mapped%firstMappedPort, map[netip.AddrPort]time.Duration{}}
		nat.mappings[key], nat.byPort[m.port] = m, m
	}
	m.flows[to] = now + flowLife
	return netip.AddrPortFrom(nat.public, m.port)
}

func (nat *NAT) mapIn(from, to netip.AddrPort, now time.Duration) *Socket {
	if m := nat.byPort[to.Port()]; to.Addr() == nat.public && m != nil && now < m.flows[from] && !nat.NoSockets {
		return m.socket
	}
	return nil
}

// Forget drops the mappings of all sockets, as a router does that restarts. New ones get other ports.
func (nat *NAT) Forget() {
	nat.mappings, nat.byPort = map[mappingKey]*mapping{}, map[uint16]*mapping{}
}
