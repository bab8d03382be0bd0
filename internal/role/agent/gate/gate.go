// Package gate decides whom a machine exchanges traffic with, and owns the tunnel's peers. No other code adds or removes one.
//
// A [View] gives the verdict on one credential. A [Gate] holds the peers that have passed, and keeps one invariant:
// after each review, every peer in the tunnel passes at the machine's view, and at the gate's head.
//
//	view.go    the verdict
//	gate.go    the live peers
//	head.go    the one head by which every pair is judged
//	review.go  which peers a new denial or head may affect
//	access.go  the access rules and tags that apply to each peer
//	nextkey.go peers that change their keys without a new contact
//	former.go  machines that were peers, and may still have connections
//
// A revocation or a block names its slots, so the work does not grow with the number of peers.
package gate

import (
	"cmp"
	"errors"
	"iter"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
)

// ErrReplaced reports a contact that a newer one has replaced.
var ErrReplaced = errors.New("replaced by a newer contact")

var (
	errIdle      = errors.New("idle")
	errRevouched = errors.New("it goes on under a new vouch")
)

// A Peer is a machine for which the tunnel passes packets.
type Peer struct {
	Credential *trust.Credential
	Endpoint   netip.AddrPort
	// Listed says that the peer is in only on the coordinator's word, because the lock is off.
	Listed bool
}

// Address returns the peer's mesh address.
func (p Peer) Address() netip.Addr { return p.Credential.MeshAddress() }

// Has reports whether the peer has a mesh address. Every peer has the unset one.
func (p Peer) Has(host roster.Host) bool { return host == 0 || p.Credential.Host() == host }

// Live is a peer with the contact that let it in.
type Live struct {
	Peer
	Pass Pass
	// Contacted is the uptime of that contact.
	Contacted, RoundTrip time.Duration
	// InDatagrams says that the contact was not on a link.
	InDatagrams bool
	// Fruitless counts the contacts just before that one after which no packet came.
	Fruitless int
	terms     tunnel.Terms
	// next is the claim that the peer has said it will rotate to.
	next *trust.Claim
}

// A Tunnel carries traffic for exactly the peers that it is given.
type Tunnel interface {
	AddPeer(tunnel.Peer) error
	ChangeTerms([]tunnel.Peer)
	RemovePeer(address netip.Addr)
}

// Config connects a Gate to its machine. Only Tunnel and Release are required.
type Config struct {
	Tunnel Tunnel
	// Release gives up the paths to the peer in a slot, once the tunnel has dropped it.
	Release func(slot uint32)
	// Added comes before any packet of a peer can pass, and Removed after the last.
	Added   func(peer Peer, head *trust.Sight)
	Removed func(peer Peer, cause error)
	// Moved tells of each higher head, before a packet passes by it.
	Moved func(head *trust.Sight)
	// HeldBack tells that a peer has been kept waiting for the pages of others.
	HeldBack func()
	// Parted tells that connections with some mesh addresses must end. Met is the peers of an earlier run.
	Parted func(netip.Prefix)
	Met    []*trust.Credential
}

// A Gate holds a machine's peers. Its methods belong to the machine's callbacks.
type Gate struct {
	config   Config
	live     []*Live // by slot
	byHost   map[roster.Host]*Live
	former   formerPeers
	own      *trust.Credential
	rules    ruleCache
	head     *trust.Sight
	heldBack bool
	// settled is the head of the last review, if that alone gave every peer's tags.
	settled *trust.Sight
	// reviewed is the view of the last review.
	reviewed View
}

// New returns a gate without peers.
func New(config Config) *Gate {
	g := &Gate{config: config, byHost: map[roster.Host]*Live{}, former: formerPeers{parted: config.Parted}}
	for _, k := range config.Met {
		g.former.remember(k)
	}
	return g
}

func (g *Gate) search(slot uint32) (int, bool) {
	return slices.BinarySearchFunc(g.live, slot, func(p *Live, slot uint32) int { return cmp.Compare(p.Credential.Slot, slot) })
}

// Len counts the live peers.
func (g *Gate) Len() int { return len(g.live) }

// All yields them in the order of their slots.
func (g *Gate) All() iter.Seq[*Live] { return slices.Values(g.live) }

// At returns the live peer in a slot, or nil.
func (g *Gate) At(slot uint32) *Live {
	if i, live := g.search(slot); live {
		return g.live[i]
	}
	return nil
}

// AtHost returns the live peer with a mesh address, or nil.
func (g *Gate) AtHost(host roster.Host) *Live { return g.byHost[host] }

// Find returns a live peer whose credential matches, or nil.
func (g *Gate) Find(matches func(*trust.Credential) bool) *Live {
	if i := slices.IndexFunc(g.live, func(p *Live) bool { return matches(p.Credential) }); i >= 0 {
		return g.live[i]
	}
	return nil
}

// Add lets in a peer that passes at a view, and begins a new session with it. Route sets up its paths.
func (g *Gate) Add(v View, p *Live, route func() error) error {
	if _, err := v.Rejudge(p.Credential, p.Pass); err != nil {
		return err
	}
	moved, err := g.admit(v, p)
	if err != nil {
		return err
	} else if moved {
		g.Review(v, Scope{}, g.own)
	}
	slot := p.Credential.Slot
	if old := g.At(slot); old != nil && *old.Credential != *p.Credential {
		g.Remove(slot, ErrReplaced)
	}
	if old := g.byHost[p.Credential.Host()]; old != nil && old.Credential.Slot != slot {
		g.Remove(old.Credential.Slot, ErrReplaced)
	}
	g.former.returned(p.Credential)
	return g.put(v, p, route)
}

// put keeps the peer's session if route is nil.
func (g *Gate) put(v View, p *Live, route func() error) error {
	slot := p.Credential.Slot
	p.Listed = p.Pass.ground == listed
	if i, live := g.search(slot); live {
		g.live[i] = p
	} else {
		g.live = slices.Insert(g.live, i, p)
	}
	g.byHost[p.Credential.Host()] = p
	if tell := g.config.Added; tell != nil {
		tell(p.Peer, g.head)
	}
	var err error
	if route != nil {
		err = route()
	}
	if err == nil {
		err = g.config.Tunnel.AddPeer(p.inTunnel(route != nil))
	}
	if err != nil {
		g.Remove(slot, err)
	}
	return err
}

// Remove closes the tunnel to the peer in a slot, if there is one.
func (g *Gate) Remove(slot uint32, cause error) {
	i, live := g.search(slot)
	if !live {
		return
	}
	peer := g.live[i].Peer
	g.config.Tunnel.RemovePeer(peer.Address())
	g.config.Release(slot)
	g.live = slices.Delete(g.live, i, i+1)
	delete(g.byHost, peer.Credential.Host())
	if tell := g.config.Removed; tell != nil {
		tell(peer, cause)
	}
	g.former.remember(peer.Credential)
}

// Idle removes the peer at a mesh address, whose traffic has ended.
func (g *Gate) Idle(host roster.Host) {
	if p := g.byHost[host]; p != nil {
		g.Remove(p.Credential.Slot, errIdle)
	}
}

// Clear removes every peer, and returns their addresses.
func (g *Gate) Clear(cause error) (hosts []roster.Host) {
	for _, p := range slices.Backward(g.live) {
		hosts = append(hosts, p.Credential.Host())
		g.Remove(p.Credential.Slot, cause)
	}
	return hosts
}

// Depart removes every peer, and ends all connections over the mesh.
func (g *Gate) Depart(cause error) {
	g.Clear(cause)
	g.former.partFromAll()
}
