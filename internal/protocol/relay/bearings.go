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
	}
	if g == nil || g.link != link {
		g = &guest{link: link, address: pulse.Address}
		s.byKey[link.Peer()] = g
		s.knock(g, slot)
	}
	if pulse.Gait != wire.Asking {
		s.feed.ServeMobile(link, pulse.Gait == wire.Resting)
	}
	s.answer(g, slot)
	return true
}

// knock tries only the host that is asking. One that asks from another address is behind NAT.
func (s *guests) knock(g *guest, slot uint32) {
	if g.knocking = g.address.Addr() == lineOf(g.link) && trust.CheckAddress(g.address) == nil; g.knocking {
		s.env.Knock(g.address.String(), func(listening bool) {
			g.knocking, g.dialable = false, listening
			s.answer(g, slot)
		})
	}
}

func (s *guests) answer(g *guest, slot uint32) {
	node.Send(g.link, &wire.Bearings{Pending: g.knocking, Dialable: g.dialable, Mates: s.matesOf(g, s.feed.Sight().Location(slot).Depot)})
}

// matesOf returns some of the depot's other machines on a guest's line.
func (s *guests) matesOf(g *guest, depot roster.Depot) []netip.AddrPort {
	mates := s.lines()[line{depot, lineOf(g.link)}]
	mates = slices.DeleteFunc(slices.Clone(mates[:min(len(mates), wire.MaxNearMates+1)]), func(mate netip.AddrPort) bool { return mate == g.address })
	return mates[:min(len(mates), wire.MaxNearMates)]
}

func (s *guests) lines() map[line][]netip.AddrPort {
	if now := s.env.Uptime(); now >= s.until {
		links := slices.Concat(s.feed.Dependants(), s.served)
		s.byLine, s.until = map[line][]netip.AddrPort{}, now+max(hedge, time.Duration(len(links))*viewLifePerLink)
		for _, link := range links {
			s.note(link)
		}
	}
	return s.byLine
}

// note passes over a link that has been silent for longer than any that is alive.
func (s *guests) note(link node.Link) {
	slot, member := access.Member(link)
	if !member || link.Silence() > doorQuiet+pingTime {
		return
	}
	if g := s.byKey[link.Peer()]; g != nil && g.link == link && trust.CheckAddress(g.address) == nil {
		at := line{s.feed.Sight().Location(slot).Depot, lineOf(link)}
		s.byLine[at] = append(s.byLine[at], g.address)
	}
}

func (s *guests) closed(link node.Link) {
	if g := s.byKey[link.Peer()]; g != nil && g.link == link {
		delete(s.byKey, link.Peer())
	}
}
