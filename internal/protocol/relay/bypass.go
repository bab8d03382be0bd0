package relay

import (
	"slices"

	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
)

// Word that traffic waits for an entry goes up the tree. This file takes it past a parent that has frozen, long before the tree
// is repaired. The machine below that parent follows a door on trial, and a door with no parent left asks the outside.
//
// Invariants:
//   - Only doors leave the depot for this, so its dials and fetches across the uplink do not grow with its size.
//   - The tree is repaired no sooner for it. Callers that found no other parent would each become a head.

// awaitEntry follows each such word. It asks the parents for a sign of life, since one that has nothing new says nothing.
// A mobile machine asks its relays, since its spares tell of no routine head unasked.
func (r *Relay) awaitEntry() {
	for _, t := range r.ties {
		if (t.near || t.roams) && t.wanted {
			t.ask()
		}
	}
	if r.unheard() {
		r.Urge(bypass)
	}
}

// speaks reports whether a standing link of the feed is alive, and owes no sign of that.
func (t *tie) speaks() bool { return t.wanted && t.inFeed() && t.live() && !t.owes() }

// unheard reports whether a machine that has had a place below the roots has nobody to take its word up, and no link of its own to the outside.
func (r *Relay) unheard() bool {
	leads := func(t *tie) bool { return t.speaks() && (t.use == followed || !t.near) }
	return !r.stopped && r.Presence() != Mobile && r.wasLevel && r.chart.rank >= feed.Roots && r.count(leads) == 0
}

// passParent is a round of the search. The first ranks stand in for doors in a depot that needs none.
func (s *search) passParent() {
	r := s.relay
	switch {
	case !r.unheard():
	case !r.doors.linked && r.chart.rank >= wire.MaxDoors:
		r.pings.pingDoors()
	case r.count((*tie).speaks) == 0: // or else its spare brings the head
		s.askOutside()
	}
}

// askOutside evens out with the other ends of a door's quiet links, or else with the replicas. There is nobody to ask for a permit.
func (s *search) askOutside() {
	r := s.relay
	if r.count(func(t *tie) bool { return t.use == trial && t.answered && t.permitted && t.beat == 0 }) > 0 {
		return
	}
	if !r.doors.linked {
		s.guessReplicas(Waiting, true)
	}
	for _, t := range r.ties {
		if t.use == quiet && t.live() && r.count(func(other *tie) bool { return other.address == t.address }) == 1 {
			s.add(candidate{address: t.address, permitted: true}, Waiting, 0, nil)
		}
	}
}

// pingDoors finds out which doors run. A frozen one would take a dial, and hold up the rest.
func (g *pings) pingDoors() {
	slots := g.chart.members()
	slots = slots[:min(len(slots), wire.MaxDoors)]
	if g.doors.list != nil {
		slots = slices.Concat(g.doors.list.Slots, slots)
	}
	g.partners = slices.DeleteFunc(g.partners, func(p partner) bool { return p.door })
	for _, slot := range slots {
		if entry := g.feed.State().Roster.Entry(slot); entry.Occupied() && g.needsDoor(entry.Address.String()) {
			g.pingPartner(partner{candidate: candidate{address: entry.Address.String(), beat: machineBeat, permitted: true}, mate: true, door: true})
		}
	}
}

// needsDoor reports whether a door is worth a dial. One is enough.
func (g *pings) needsDoor(address string) bool {
	return g.unheard() && g.find(address) == nil && g.count(func(t *tie) bool { return t.followsOnTrial() && t.permitted }) == 0
}
