// Package circuit is a machine's side of calls through relays.
//
// A circuit is two links to one relay, the caller's and the callee's. It carries a nested link from end to end,
// on which two machines even out their heads, or say why one refuses the other.
// So a relay proves nothing to either end, and the gate is the same as on a direct path.
//
//	agent --Dial(Address(relay, slot))--> Ends --Call--> relay (package exchange)
//	agent <--------Accept---------------- Ends <--Ring-- the depot's tree
//
// A circuit lasts while its nested link is open, or while it is one of a peer's paths.
//
//	end.go       the life of one end
//	dial.go      reaching a relay at one of its addresses
//	rank.go      which relays a depot uses
//	batch.go     how much arithmetic to do at once
//	handover.go  datagrams on links
//	oldpaths.go  a circuit as the path to an older agent
package circuit

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// KeepAlive is how often a path carries something, so that a NAT keeps its mapping.
const KeepAlive = 15 * time.Second

// UDPProofLife is how long a datagram that has got through shows that later silence is no lack of UDP.
const UDPProofLife = 5 * time.Minute

const (
	// maxAnswering bounds the rings of one relay that are being answered at once.
	maxAnswering = 512
	// shunFor is how long a relay that has failed is tried last.
	shunFor = 30 * time.Second

	addressPrefix, addressFormat = "relay/", addressPrefix + "%d/%d"
)

// A Tunnel sends a relayed peer's datagrams by its paths. A *tunnel.Tunnel is one.
type Tunnel interface {
	// SetPaths says how the peer at a stand-in is reached. It is sent to by the last path, and heard on all.
	SetPaths(standIn netip.AddrPort, paths []lane.Path)
	// Deliver takes datagrams that came from that peer on a link. It may keep them.
	Deliver(standIn netip.AddrPort, datagrams [][]byte)
}

// Config is what Ends know of their machine.
type Config struct {
	// Guarded returns the Env through which links to relays are dialled.
	Guarded func() node.Env
	Feed    func() *feed.Feed
	Head    func() *trust.Sight
	Slot    func() uint32
	// Own returns the machine's credential, or nil while it can take no call.
	Own func() *trust.Credential
	// Tunnel is nil if the machine's tunnel cannot use relays. It then makes and takes no call.
	Tunnel Tunnel
	// Lost says that the peer in a slot has no path left.
	Lost func(slot uint32, cause error)
	// Local, if set, is an IP address at which the host reaches its own ports.
	Local netip.Addr
	// Recall, if set, returns at once what a DNS name was last found to mean, and has it looked up again if that is old.
	Recall func(host string) []netip.Addr
}

// Ends holds a machine's ends of circuits. It is an Env whose Dial also takes an Address, and whose
// Accept also gets the calls that come through relays. While no relay is named it does nothing.
type Ends struct {
	node.Env
	cfg   Config
	queue Queue

	made uint64
	// byLocal finds an end by the Local address of its nested link.
	byLocal map[netip.AddrPort]*end
	// paths holds each relayed peer's ends, the newest last.
	paths map[uint32][]*end
	// relays is what has been learnt of each, by its slot.
	relays map[uint32]*record
}

type record struct {
	// worked is the address at which it last answered.
	worked netip.AddrPort
	// host is the DNS name that has been looked up for it.
	host         string
	shunnedUntil time.Duration
	// answering has the tickets of the calls that this machine is on its way to take.
	answering []uint64
}

// New wraps an Env.
func New(env node.Env, cfg Config) *Ends {
	return &Ends{Env: env, cfg: cfg, byLocal: map[netip.AddrPort]*end{}, paths: map[uint32][]*end{}, relays: map[uint32]*record{}}
}

// Address returns what to dial for the machine in the slot callee, through the relay in another slot.
func Address(relay, callee uint32) string { return fmt.Sprintf(addressFormat, relay, callee) }

// IsAddress reports whether Address has made what is to be dialled.
func IsAddress(address string) bool { return strings.HasPrefix(address, addressPrefix) }

// IsNested reports whether an open link runs through a relay.
func IsNested(link node.Link) bool { return lane.IsStandIn(link.Local()) }

// Dial implements node.Env. The caller must check whom a link through a relay has reached.
func (s *Ends) Dial(address string, peer trust.PublicKey, h node.Handler) node.Link {
	if !IsAddress(address) {
		return s.Env.Dial(address, peer, h)
	}
	var slot, callee uint32
	if _, err := fmt.Sscanf(address, addressFormat, &slot, &callee); err != nil {
		return s.Env.Dial(address, peer, h) // which fails
	}
	relay, _ := s.Named(slot)
	e := s.newEnd(relay, wire.Call{Callee: callee})
	link := e.nest(peer, h)
	e.dial = s.DialRelay(relay, e)
	return link
}

// Answer goes to the relay at which a call waits for this machine.
func (s *Ends) Answer(ring *wire.Ring) {
	relay, named := s.Named(ring.Relay)
	if !named || ring.Ticket == 0 || s.cfg.Tunnel == nil || s.cfg.Own() == nil {
		return
	}
	// A relay repeats a ring until the callee has come.
	if answering := s.recordOf(ring.Relay).answering; len(answering) >= maxAnswering || slices.Contains(answering, ring.Ticket) {
		return
	}
	e := s.newEnd(relay, wire.Call{Callee: ring.Callee, Ticket: ring.Ticket})
	e.record.answering = append(e.record.answering, ring.Ticket)
	e.dial = s.DialRelay(relay, e)
}

// Named returns the relay in a slot, with the addresses at which this machine may reach it.
func (s *Ends) Named(slot uint32) (trust.Relay, bool) {
	relay, named := Named(s.cfg.Head(), slot)
	return s.fromHere(relay), named
}

func (s *Ends) fromHere(relay trust.Relay) trust.Relay {
	relay = s.resolved(relay)
	if own := s.cfg.Own(); own != nil && own.Target() == relay.Machine {
		return alsoAt(relay, s.cfg.Local)
	}
	return relay
}

func (s *Ends) recordOf(relay uint32) *record {
	if s.relays[relay] == nil {
		s.relays[relay] = new(record)
	}
	return s.relays[relay]
}

// Toward returns the relays through which to call a machine, best first. Each caller begins with one of its own, so that a server's callers
// spread over all relays. The depot's first few come next, even if they have failed lately, since most of its doors link only to those.
func (s *Ends) Toward(callee uint32) []trust.Relay {
	head := s.cfg.Head()
	if s.cfg.Tunnel == nil || len(head.Settings().Relays) == 0 || !head.Entry(callee).Occupied() {
		return nil
	}
	relays := slices.DeleteFunc(Ranked(head, head.Entry(callee).Depot), func(r trust.Relay) bool { return !serves(head, r) })
	now := s.Uptime()
	if len(relays) == 0 {
		return nil
	}
	shunned := func(r trust.Relay) time.Duration { return max(now, s.recordOf(r.Machine.Slot).shunnedUntil) }
	byShun := func(a, b trust.Relay) int { return cmp.Compare(shunned(a), shunned(b)) }
	lead, first := slices.MinFunc(From(relays, s.cfg.Slot()), byShun), min(len(relays), PerDepot)
	slices.SortStableFunc(relays[:first], byShun)
	slices.SortStableFunc(relays[first:], byShun)
	relays = slices.Insert(slices.DeleteFunc(relays, func(r trust.Relay) bool { return r.Machine == lead.Machine }), 0, lead)
	for i, relay := range relays {
		relays[i] = s.fromHere(relay)
	}
	return relays
}

// ShunRelay puts last the relay in a slot.
func (s *Ends) ShunRelay(relay uint32) { s.recordOf(relay).shunnedUntil = s.Uptime() + shunFor }

// A Via describes the path to a relayed peer.
type Via struct {
	Relay trust.Target
	// Name is empty if the head does not bear out what the relay says of itself.
	Name    string
	Address netip.AddrPort
	// UDP is false while this machine's datagrams go by TLS.
	UDP bool
}

var errEnded = errors.New("the circuit through the relay has ended")

// Review follows a new head. It ends the circuits through relays that are no longer named.
// If the machine has a new credential, each relay that has yet to join an end is sent that.
func (s *Ends) Review() {
	s.lookUpNewHosts()
	own := s.cfg.Own()
	unnamed := func(e *end) bool {
		relay, _ := Named(s.cfg.Head(), e.relay.Machine.Slot)
		return relay.Machine != e.relay.Machine
	}
	var due []*end
	for _, e := range s.byLocal {
		if unnamed(e) || e.state == waiting && own != nil && e.call.Credential != *own {
			due = append(due, e)
		}
	}
	slices.SortFunc(due, func(a, b *end) int { return a.local.Compare(b.local) })
	for _, e := range due {
		if unnamed(e) {
			e.close(&wire.Declined{Reason: wire.NotRelaying})
		} else {
			e.call.Credential = *own
			node.Send(e.link, &e.call)
		}
	}
}
