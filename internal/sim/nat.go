package sim

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"
)

// flowLife is how long a NAT lets in the answers to a datagram.
const flowLife = 30 * time.Second

// A NAT hides a site. Its nodes have private addresses, which other sites may use too.
// They can dial out, and get datagrams from outside only from those that they have sent one to.
type NAT struct {
	// RandomPorts gives a Socket another outside port for each destination, and NoSockets drops the datagrams of all Sockets.
	RandomPorts, NoSockets bool

	mappings map[mappingKey]*mapping
	byPort   map[uint16]*mapping
	mapped   uint16

	public netip.Addr
	inside map[netip.AddrPort]*Node
	flows  map[route]time.Duration
}

// NewNAT returns one whose nodes are seen from outside at an address.
func NewNAT(public netip.Addr) *NAT {
	nat := &NAT{public: public, inside: map[netip.AddrPort]*Node{}, flows: map[route]time.Duration{}}
	nat.Forget()
	return nat
}

// Hide puts the node behind a NAT, for good.
func (n *Node) Hide(nat *NAT) {
	address := n.address
	n.Move(netip.AddrPort{})
	n.nat = nat
	n.Move(address)
	n.world.byAddress[n.seenBy(nil)] = n
}

// CanDial reports whether no NAT keeps the node from opening a link to another.
func (n *Node) CanDial(to *Node) bool { return to.nat == nil || to.nat == n.nat }

// seenBy returns the address that the node's packets come from, for one behind a NAT or none.
func (n *Node) seenBy(other *NAT) netip.AddrPort {
	if n.nat == nil || n.nat == other {
		return n.address
	}
	return netip.AddrPortFrom(n.nat.public, uint16(1024+n.number))
}

// nodeAt finds whom an address means to a node. One of another site's private range is lost on the way.
func (n *Node) nodeAt(address netip.AddrPort) (to *Node, lost bool) {
	if n.nat != nil && n.nat.inside[address] != nil {
		return n.nat.inside[address], false
	}
	to = n.world.byAddress[address]
	return to, to == nil && n.world.private[address]
}

// admits reports whether a datagram passes the receiver's NAT, and opens the sender's for the answer.
func (w *World) admits(from, to *Node) bool {
	if from.nat != nil {
		from.nat.flows[route{from, to}] = w.now + flowLife
	}
	return from.CanDial(to) || w.now < to.nat.flows[route{to, from}]
}

// ChangeLine moves the site to another uplink. The NAT forgets its mappings, and the links through it fall silent at both ends.
func (nat *NAT) ChangeLine() {
	nat.Forget()
	for _, n := range slices.SortedFunc(maps.Values(nat.inside), func(a, b *Node) int { return cmp.Compare(a.number, b.number) }) {
		if n.process == nil {
			continue
		}
		for _, l := range n.process.links {
			if l.other != nil && l.other.process.node.nat != nat {
				l.stallForGood()
				l.other.stallForGood()
			}
		}
	}
}

func (l *link) stallForGood() {
	l.stalls |= 1
	l.world.After(silenceTimeout, func() { l.abort(ErrTimeout) })
}
