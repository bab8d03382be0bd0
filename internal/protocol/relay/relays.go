package relay

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// This file is the overlay's part in calls through the relays that the log names: the spares that roots and
// signers keep to them, and the way of a ring down the tree.

const (
	// A machine passes a ring on once in ringLife, although it may come from both parents. It is shorter than a relay's pause between rings.
	ringLife = 500 * time.Millisecond
	// One link may bring ringRate rings a second, after the first ringBurst.
	ringRate, ringBurst = 1000, 2000
)

// keepRelays keeps a spare to each of the first n relays that answer, at any one of its addresses.
func (l *Links) keepRelays(relays []trust.Relay, n int) {
	for _, relay := range relays {
		if n == 0 {
			return
		}
		if l.owner.is(relay.Machine.Slot) {
			continue
		}
		var list []candidate
		for _, address := range relay.Addresses {
			list = append(list, candidate{address: address.String(), relays: true, slot: relay.Machine.Slot})
		}
		if live, dialling := l.keep(list, 1, spare, relayRest); len(live) > 0 || dialling {
			n--
		}
	}
}

// relayRest is the longest that a relay's address rests. A depot cannot be called until a root is back.
const relayRest = 8 * time.Second

// standByRelays makes a root's depot callable. A high rank is a root mostly for a moment, so it waits.
func (r *Relay) standByRelays() {
	relays := circuit.Ranked(r.feed.Sight(), r.depot)
	if len(relays) > 0 && (r.config.Direct || r.chart.rank < smallDepot || r.reached(r.headSince+detourTime)) {
		r.keepRelays(relays, circuit.PerDepot)
	}
}

// rings remembers those of the last ringLife at least.
type rings struct {
	recent, older map[wire.Ring]bool
	since         time.Duration
}

func (s *rings) isNew(ring wire.Ring, now time.Duration) bool {
	if age := now - s.since; s.recent == nil || age >= ringLife {
		s.older, s.recent, s.since = s.recent, map[wire.Ring]bool{}, now
		if age >= 2*ringLife {
			s.older = nil
		}
	}
	if s.recent[ring] || s.older[ring] {
		return false
	}
	s.recent[ring] = true
	return true
}

// rung takes a ring from a link that this machine has dialled.
func (r *Relay) rung(from *tie, ring wire.Ringer) {
	if from.rings == nil {
		from.rings = rate.NewLimiter(ringRate, ringBurst)
	}
	if _, member := access.Member(from.link); member && from.rings.AllowN(time.Time{}.Add(time.Hour+r.env.Uptime()), 1) {
		r.Ring(ring)
	}
}

// Ring takes a ring for this machine, or passes it down the tree: to the callee if that has a link
// here, and otherwise to the machines that have others below them. So no other leaf hears of it.
func (r *Relay) Ring(message wire.Ringer) {
	head, ring := r.feed.Sight(), message.Route()
	if _, named := circuit.Named(head, ring.Relay); !named || r.stopped || !r.rings.isNew(ring, r.env.Uptime()) {
		return
	}
	if r.is(ring.Callee) {
		if r.config.Rung != nil {
			r.config.Rung(message)
		}
		return
	}
	if head.Entry(ring.Callee).Depot != r.depot {
		return
	}
	var direct, between []node.Link
	for _, link := range r.feed.Dependants() {
		switch slot, member := access.Member(link); {
		case member && slot == ring.Callee:
			direct = append(direct, link)
		case member && slot > r.config.Slot && slot < ring.Callee && head.Entry(slot).Depot == r.depot && r.hasBrood(slot):
			between = append(between, link)
		}
	}
	if len(direct) == 0 {
		direct = between
	}
	for _, link := range direct {
		node.Send(link, message)
	}
}

// hasBrood reports whether a machine of the depot has others below it in the tree.
func (r *Relay) hasBrood(slot uint32) bool {
	mates := r.chart.members()
	rank, _ := slices.BinarySearch(mates, slot)
	first, end := feed.Brood(rank)
	return first < min(end, len(mates))
}
