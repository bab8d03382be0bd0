package relay

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// viewLifePerLink keeps the walks over thousands of links to a small share of a relay's time.
const viewLifePerLink = 500 * time.Microsecond

// guests is a relay's end of the links of machines that are mobile, or may be.
//
// A depot that has been renumbered looks like so many mobile machines, since none is where the roster says.
// Only a relay sees that they share a line, so it tells them of each other.
type guests struct {
	*Relay
	byKey map[trust.PublicKey]*guest
	// byLine has the guests' own addresses. It is made from the links, and used until an uptime.
	byLine map[line][]netip.AddrPort
	until  time.Duration
}

type guest struct {
	link    node.Link
	slot    uint32
	address netip.AddrPort
	// knocking is set while the relay finds out whether it is dialable.
	knocking, dialable bool
}

// A line is the public address from which some machines of one depot come.
type line struct {
	depot   roster.Depot
	address netip.Addr
}

func lineOf(link node.Link) netip.Addr { return link.Remote().Addr().Unmap().WithZone("") }

// pulsed answers a Pulse. A machine has one such link, so its new one replaces any that it has lost without a word.
func (s *guests) pulsed(link node.Link, pulse *wire.Pulse) bool {
	slot, member := access.Member(link)
	if _, relays := circuit.Named(s.feed.Sight(), s.config.Slot); !member || !relays {
		return member
	}
	g := s.byKey[link.Peer()]
	if g != nil && g.link != link {
		s.feed.Detach(g.link)
		g.link.Close()
		s.closed(g.link)
	}
	if g == nil || g.link != link {
		g = &guest{link: link, slot: slot, address: pulse.Address}
		s.byKey[link.Peer()] = g
		s.knock(g)
	}
	if pulse.Gait != wire.Asking {
		s.feed.ServeMobile(link, pulse.Gait == wire.Resting)
		s.tell(slot, link)
	}
	s.answer(g)
	return true
}

// knock tries only the host that is asking. One that asks from another address is behind NAT.
func (s *guests) knock(g *guest) {
	if g.knocking = g.address.Addr() == lineOf(g.link) && trust.CheckAddress(g.address) == nil; g.knocking {
		s.env.Knock(g.address.String(), func(listening bool) {
			g.knocking, g.dialable = false, listening
			s.answer(g)
		})
	}
}

func (s *guests) answer(g *guest) {
	node.Send(g.link, &wire.Bearings{Pending: g.knocking, Dialable: g.dialable, Mates: s.matesOf(g)})
}

// matesOf returns some of the depot's other machines on a guest's line.
func (s *guests) matesOf(g *guest) []netip.AddrPort {
	mates := s.lines()[s.lineOf(g)]
	mates = slices.DeleteFunc(slices.Clone(mates[:min(len(mates), wire.MaxNearMates+1)]), func(mate netip.AddrPort) bool { return mate == g.address })
	return mates[:min(len(mates), wire.MaxNearMates)]
}

func (s *guests) lineOf(g *guest) line {
	return line{s.feed.Sight().Location(g.slot).Depot, lineOf(g.link)}
}

// lines passes over a link that has been silent for longer than any that is alive.
func (s *guests) lines() map[line][]netip.AddrPort {
	if now := s.env.Uptime(); now >= s.until {
		s.byLine, s.until = make(map[line][]netip.AddrPort, len(s.byKey)), now+max(hedge, time.Duration(len(s.byKey))*viewLifePerLink)
		for _, g := range s.byKey {
			if g.link.Silence() <= doorQuiet+pingTime && trust.CheckAddress(g.address) == nil {
				at := s.lineOf(g)
				i, _ := slices.BinarySearchFunc(s.byLine[at], g.address, netip.AddrPort.Compare)
				s.byLine[at] = slices.Insert(s.byLine[at], i, g.address)
			}
		}
	}
	return s.byLine
}

func (s *guests) closed(link node.Link) {
	if g := s.byKey[link.Peer()]; g != nil && g.link == link {
		delete(s.byKey, link.Peer())
		s.tell(g.slot, nil)
	}
}

func (s *guests) tell(slot uint32, link node.Link) {
	if s.config.Roaming != nil {
		s.config.Roaming(slot, link)
	}
}
