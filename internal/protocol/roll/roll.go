// Package roll lets a signer find out which machines run, without the replicas.
//
// A signer's summons goes to the relays and to its own links, and from there over the links between machines.
// Each machine answers for itself, and names the neighbours that it has heard from lately. So a machine is
// missed only if its parents, the relays and its peers have all missed it too. A liar can make a dead machine seem
// to run, which only delays its end.
//
// A summons names its depots. With relays it crosses no other depot, and without them only the upper machines of each.
package roll

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// Patience is how long a machine carries the answers to a summons.
	Patience = 30 * time.Second
	// A machine takes summonsBurst from one signer at once, and then one in each summonsGap.
	summonsGap, summonsBurst = 250 * time.Millisecond, 32
	// gather is how long a machine collects answers before it passes them on.
	gather = 20 * time.Millisecond
	// maxBacklog is where answers are dropped rather than delay the feed.
	maxBacklog = 2 << 20
)

// Links is what a node knows of its links.
type Links struct {
	Head func() *trust.Sight
	// Members yields each open link to a machine, with its slot.
	Members iter.Seq2[node.Link, uint32]
	// Upper reports whether a link is part of the overlay, and leads to more than one leaf.
	Upper func(node.Link) bool
}

// Pass sends a summons on the links that lead to those whom it seeks. From is nil at its signer.
func (l *Links) Pass(m *wire.Summons, from node.Link) {
	head, frame := l.Head(), wire.Encode(m)
	relays := head.Settings().Relays
	for link, slot := range l.Members {
		_, named := slices.BinarySearch(m.Depots, head.Entry(slot).Depot)
		_, isRelay := circuit.Named(head, slot)
		switch {
		case link == from:
		case named && seeks(m, head, slot), (named || len(relays) == 0) && l.Upper(link), from == nil && isRelay:
			link.Send(frame)
		}
	}
}

// seeks reports whether a machine is of the kind that a summons is for.
func seeks(m *wire.Summons, head *trust.Sight, slot uint32) bool {
	return !m.Ephemeral || head.Entry(slot).Binding.Term.Idle > 0
}

// A Machine is one machine's part in roll calls. Call its methods only from its Env.
type Machine struct {
	Links
	Env      node.Env
	Verifier *trust.Verifier
	Identity trust.PrivateKey
	// Self returns the machine's slot and site, or false while it is not in the roster.
	Self func() (slot uint32, site wire.Site, in bool)
	// Peers yields the slot of each peer from which a packet has come, with the time since.
	Peers iter.Seq2[uint32, time.Duration]

	heardAt, nearAt sightings
	swept           time.Duration
	signers         map[trust.SignerID]*caller
	routes          map[[16]byte]*route
	// summoned has the uptime at which the machine last answered each signer for itself.
	summoned map[trust.SignerID]time.Duration
}

// A caller is the latest summons that was taken from one signer.
type caller struct {
	height, serial uint64
	allowance      *rate.Limiter
}

// A route leads back to the link on which a summons first came.
type route struct {
	from       node.Link
	gathered   wire.RollAnswers
	neighbours int
}

// Summoned returns the uptime since which the machine has answered a signer of every quorum, or 0. Until then, the others could end it.
func (r *Machine) Summoned() time.Duration {
	authority, votes := r.Head().Authority(), 0
	ids := authority.ActiveIDs()
	slices.SortFunc(ids, func(a, b trust.SignerID) int { return cmp.Compare(r.summoned[a], r.summoned[b]) })
	for _, id := range ids {
		if votes += authority.Weight(id); votes >= authority.Quorum() {
			return r.summoned[id]
		}
	}
	return 0
}

// Handle takes a Summons or RollAnswers.
func (r *Machine) Handle(from node.Link, message wire.Message) {
	switch m := message.(type) {
	case *wire.Summons:
		if r.takes(from, m) {
			back := &route{from: from, gathered: wire.RollAnswers{Nonce: m.Nonce}}
			r.routes[m.Nonce] = back
			r.Env.After(Patience, func() { delete(r.routes, m.Nonce) })
			r.Pass(m, from)
			r.answer(m, back)
		}
	case *wire.RollAnswers:
		if back := r.routes[m.Nonce]; back != nil && back.from != from {
			r.collect(back, m.List...)
		}
	}
}

// takes reports whether a summons is genuine and new. One that a replica has got hold of does not count, or the answers would go there.
func (r *Machine) takes(from node.Link, m *wire.Summons) bool {
	head := r.Head()
	signer, last := head.Authority().Active(m.Signer), r.signers[m.Signer]
	switch {
	case signer == nil, r.routes[m.Nonce] != nil, last != nil && cmp.Or(cmp.Compare(m.Height, last.height), cmp.Compare(m.Serial, last.serial)) <= 0:
		return false
	case slices.ContainsFunc(head.Authority().Coordinators, func(k trust.Coordinator) bool { return k.Key == from.Peer() }):
		return false
	case !r.Verifier.Verify(signer.SealingKey, m.Statement(head.Network), m.Signature):
		return false
	case r.signers == nil:
		r.signers, r.routes, r.summoned = map[trust.SignerID]*caller{}, map[[16]byte]*route{}, map[trust.SignerID]time.Duration{}
	}
	if last == nil {
		last = &caller{allowance: rate.NewLimiter(rate.Every(summonsGap), summonsBurst)}
		r.signers[m.Signer] = last
	}
	last.height, last.serial = m.Height, m.Serial
	return last.allowance.AllowN(time.Time{}.Add(r.Env.Uptime()), 1)
}

// answer names all the machine's neighbours if its own depot is summoned, and otherwise those of the depots that are.
// A relay always answers, which shows that the mobile machines are within reach.
func (r *Machine) answer(m *wire.Summons, back *route) {
	head := r.Head()
	named := func(slot uint32) bool {
		_, found := slices.BinarySearch(m.Depots, head.Entry(slot).Depot)
		return found
	}
	slot, site, in := r.Self()
	if !in {
		return
	}
	asked := named(slot)
	heard := r.heard(func(other uint32) bool { return seeks(m, head, other) && (asked || named(other)) })
	if asked && seeks(m, head, slot) {
		r.summoned[m.Signer] = r.Env.Uptime()
	}
	_, isRelay := circuit.Named(head, slot)
	for first := asked || isRelay; first || len(heard) > 0; first = false {
		p := wire.RollAnswer{Slot: slot, Site: site, Neighbours: heard[:min(len(heard), wire.MaxNeighbours)]}
		heard, p.Signature = heard[len(p.Neighbours):], r.Identity.Sign(p.Statement(head.Network, m.Nonce))
		r.collect(back, p)
	}
}

func (r *Machine) collect(back *route, answers ...wire.RollAnswer) {
	if len(back.gathered.List) == 0 {
		r.Env.After(gather, back.flush)
	}
	for _, p := range answers {
		if len(back.gathered.List) == wire.MaxRollAnswers || back.neighbours+len(p.Neighbours) > wire.MaxNeighbours {
			back.flush()
		}
		back.gathered.List, back.neighbours = append(back.gathered.List, p), back.neighbours+len(p.Neighbours)
	}
}

func (back *route) flush() {
	if len(back.gathered.List) > 0 && back.from.Backlog() < maxBacklog {
		node.Send(back.from, &back.gathered)
	}
	back.gathered.List, back.neighbours = nil, 0
}
