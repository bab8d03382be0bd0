package relay

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// A machine passes a ring on once in ringLife, although it may come from both parents. It is shorter than a relay's pause between rings.
	ringLife = 500 * time.Millisecond
	// One link may bring ringRate rings a second, after the first ringBurst.
	ringRate, ringBurst = 1000, 2000
)

// rings is the way from a relay to a machine that is called. A ring enters the depot at a machine that has a link to the relay,
// and goes down the tree. Ranks alone do not say where that leads, so each machine tells its parents two things:
//
//   - Others hang from it. It then gets the rings for machines that have no link to the parent.
//   - As a deputy, it has reached a relay.
//
// A root that reaches no relay makes deputies of a few machines below it. They link to the relays in its place, and pass rings up
// as well as down. So however long the relays are away, only a few machines of a depot dial them.
type rings struct {
	*Relay
	// recent and older hold the rings of the last ringLife at least.
	recent, older map[wire.Ring]bool
	since         time.Duration

	// reports has the last word of each machine below, and deputies the limit on the rings that each deputy brings.
	reports  map[node.Link]wire.RingReport
	deputies map[node.Link]*rate.Limiter
	// deputiesDue is when deputies are next chosen. It is zero while the machine lacks no relay.
	deputiesDue time.Duration
	rota        rota
}

func newRings(r *Relay) rings {
	return rings{Relay: r, reports: map[node.Link]wire.RingReport{}, deputies: map[node.Link]*rate.Limiter{}, rota: rota{turns: map[node.Link]turn{}}}
}

// children returns the links that higher machines of the depot keep to this one.
func (s *rings) children() []node.Link {
	return slices.DeleteFunc(s.feed.Dependants(), func(link node.Link) bool {
		slot, member := access.Member(link)
		return !member || slot <= s.config.Slot || s.feed.Sight().Entry(slot).Depot != s.depot
	})
}

// review is a part of the repair loop. OnDuty says that the machine is to link to the relays, and linked that it has.
func (s *rings) review(onDuty, linked bool) {
	dependants, children := s.feed.Dependants(), s.children()
	maps.DeleteFunc(s.reports, func(link node.Link, _ wire.RingReport) bool { return !slices.Contains(dependants, link) })
	maps.DeleteFunc(s.deputies, func(link node.Link, _ *rate.Limiter) bool { return !slices.Contains(children, link) })
	maps.DeleteFunc(s.rota.turns, func(link node.Link, _ turn) bool { return !slices.Contains(dependants, link) })
	switch {
	case !onDuty || linked:
		s.deputiesDue = 0
		s.rota.restart(s.now)
		s.depute(children, nil)
	case s.deputiesDue == 0:
		s.deputiesDue = s.now + detourTime + s.slack
	case s.now >= s.deputiesDue:
		s.deputiesDue = s.now + deputyTime + s.slack
		s.depute(children, s.chooseDeputies(children))
	}
	if s.deputiesDue != 0 {
		s.reached(s.deputiesDue)
		for _, link := range children {
			if s.deputies[link] == nil && s.isVeteran(link) {
				s.appoint(link)
			}
		}
	}
	relayed := linked || slices.ContainsFunc(children, s.hasRelay)
	for _, t := range s.ties {
		if report := (wire.RingReport{Parent: len(children) > 0, Relayed: relayed && t.deputed}); t.below > 0 && t.answered && report != t.reported {
			t.reported = report
			node.Send(t.link, &report)
		}
	}
}

func (s *rings) hasRelay(child node.Link) bool { return s.reports[child].Relayed }

// deputed takes a parent's word that this machine is its deputy, or is so no longer.
func (s *rings) deputed(by *tie, m *wire.Depute) {
	if _, member := access.Member(by.link); member && by.below > 0 {
		by.deputed, by.reported.Relayed = m.On, by.reported.Relayed && !m.On
		s.repairIn(0)
	}
}

// FromBelow takes a message on a link that another machine has opened, and reports whether it has dealt with it.
func (r *Relay) FromBelow(link node.Link, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.RingReport:
		if len(r.feed.Sight().Settings().Relays) > 0 && slices.Contains(r.feed.Dependants(), link) { // only then does a review forget it
			r.rings.reports[link] = *m
			if slot, member := access.Member(link); member && m.Relayed && r.rings.deputies[link] != nil {
				r.rings.rota.succeeded(slot)
			}
		}
	case wire.Ringer:
		if limit := r.rings.deputies[link]; limit != nil && r.rings.allows(limit) {
			r.Ring(m)
		}
	default:
		return false
	}
	return true
}

// Serves reports whether the machine at the other end of a link may keep that as a standing one. If so, a leaf tells its parents,
// and a head that follows another depot looks again at whether it needs a replica.
func (r *Relay) Serves(link node.Link) bool {
	if _, known := r.rings.rota.turns[link]; !known && len(r.feed.Sight().Settings().Relays) > 0 {
		r.rings.rota.turns[link] = turn{linkedAt: r.env.Uptime()}
	}
	untold := func(t *tie) bool { return t.below > 0 && t.answered && !t.reported.Parent }
	detour := func(t *tie) bool { return t.far && t.use == followed }
	if len(r.feed.Sight().Settings().Relays) > 0 && r.count(untold) > 0 || r.count(detour) > 0 && r.fromAbroad(link) {
		r.repairIn(0)
	}
	return !r.placing.closesLoop(link)
}

func (s *rings) allows(limit *rate.Limiter) bool { return limit.AllowN(s.clock().Add(time.Hour), 1) }

// rung takes a ring from a link that this machine has dialled. What has come down never goes up again.
func (s *rings) rung(from *tie, ring wire.Ringer) {
	if from.rings == nil {
		from.rings = rate.NewLimiter(ringRate, ringBurst)
	}
	if _, member := access.Member(from.link); member && s.allows(from.rings) {
		s.pass(ring, from.below == 0)
	}
}

// Ring takes a ring that enters the depot at this machine.
func (r *Relay) Ring(message wire.Ringer) { r.rings.pass(message, true) }

func (s *rings) isNew(ring wire.Ring) bool {
	now := s.env.Uptime()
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

// pass takes a ring for this machine, or sends it to the callee and to the machines that may lie above the callee. So no other leaf hears of it.
// Those machines get it even if the callee has a link here, since only the callee would notice that this link is dead.
func (s *rings) pass(message wire.Ringer, up bool) {
	head, ring := s.feed.Sight(), message.Route()
	if _, named := circuit.Named(head, ring.Relay); !named || s.stopped || !s.isNew(ring) {
		return
	}
	if s.is(ring.Callee) {
		if s.config.Rung != nil {
			s.config.Rung(message)
		}
		return
	}
	if head.Entry(ring.Callee).Depot != s.depot {
		return
	}
	for _, link := range s.feed.Dependants() {
		slot, member := access.Member(link)
		between := slot > s.config.Slot && slot < ring.Callee && head.Entry(slot).Depot == s.depot
		if member && (slot == ring.Callee || between && (s.reports[link].Parent || s.hasBrood(slot))) {
			node.Send(link, message)
		}
	}
	for _, t := range s.ties {
		if up && t.deputed {
			node.Send(t.link, message)
		}
	}
}

// hasBrood reports whether a machine's rank gives it others below it. An agent of 0.9.0 does not say so itself.
func (s *rings) hasBrood(slot uint32) bool {
	mates := s.chart.members()
	rank, _ := slices.BinarySearch(mates, slot)
	first, end := feed.Brood(rank)
	return first < min(end, len(mates))
}
