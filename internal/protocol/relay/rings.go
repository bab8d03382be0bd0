package relay

import (
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/codec"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// A machine passes a ring on once in ringLife, although it may come from both parents. It is shorter than a relay's pause between rings.
	ringLife = 500 * time.Millisecond
	// One link may bring ringRate rings a second, after the first ringBurst. That is more than one relay can make.
	ringRate, ringBurst = 8000, 2000
	// forgedRate is how many bad signatures are checked in a second.
	forgedRate = 1000
)

// rings is the way from a relay to a machine that is called. A ring enters the depot at a door, and goes down the tree.
// Ranks alone do not say where that leads, so each machine tells its parents whether others hang from it.
// A parent that is no door gets the ring from below.
//
// The tree may be dead. So a relay signs the ring, and the door sends that straight to the callee too.
type rings struct {
	*Relay
	seen recent[wire.Ring]
	// parents has the children that others hang from.
	parents map[node.Link]bool
	// fromBelow limits the rings that children bring, and forged the bad signatures that are checked.
	fromBelow, forged *rate.Limiter
}

func newRings(r *Relay) rings {
	return rings{Relay: r, seen: recent[wire.Ring]{life: ringLife}, parents: map[node.Link]bool{},
		fromBelow: rate.NewLimiter(ringRate, ringBurst), forged: rate.NewLimiter(forgedRate, answerBurst)}
}

// review is a part of the repair loop.
func (s *rings) review() {
	if len(s.feed.Sight().Settings().Relays) == 0 {
		return
	}
	dependants := s.feed.SettledDependants()
	maps.DeleteFunc(s.parents, func(link node.Link, _ bool) bool { return !slices.Contains(dependants, link) || !s.isChild(link) })
	parent := sync.OnceValue(func() bool { return slices.ContainsFunc(dependants, s.isChild) }) // a relay has thousands
	for _, t := range s.ties {
		if t.below == 0 || !t.answered {
			continue
		}
		if report := (wire.RingReport{Parent: parent(), Relayed: t.deputed && len(s.doors.subtree()) > 0}); report != t.reported {
			t.reported = report
			node.Send(t.link, &report)
		}
	}
}

// FromBelow takes a message on a link that another machine has opened, and reports whether it has dealt with it.
func (r *Relay) FromBelow(link node.Link, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Door:
		return r.serveDoor(link)
	case *wire.RingTaken: // the relay goes by the link's silence
	case *wire.Pulse:
		return r.guests.pulsed(link, m)
	case *wire.DoorsBelow:
		r.doors.reported(link, m)
	case *wire.RingReport:
		if len(r.feed.Sight().Settings().Relays) > 0 && slices.Contains(r.feed.SettledDependants(), link) { // only then does a review forget it
			r.rings.parents[link] = m.Parent
		}
	case wire.Ringer:
		if !r.doors.linked && len(r.doors.below[link].slots) > 0 && r.rings.allows(r.rings.fromBelow) {
			r.Ring(m)
		}
	default:
		return false
	}
	return true
}

// Serves reports whether the machine at the other end of a link may keep that as a standing one. If so, a leaf tells its parents,
// a new child hears if doors are missing, and a head that follows another depot looks again at whether it needs a replica.
func (r *Relay) Serves(link node.Link) bool {
	if r.mobility.refuses(link) {
		return false
	}
	r.unserve(link) // it is no longer a quiet one
	r.showOnward(link)
	untold := func(t *tie) bool { return t.below > 0 && t.answered && !t.reported.Parent }
	detour := func(t *tie) bool { return t.far && t.use == followed }
	_, toldOfDoors := r.doors.told[link]
	lacksDoors := paceOf(r.doors.list) != paceNone && !toldOfDoors && !r.fromAbroad(link)
	if len(r.feed.Sight().Settings().Relays) > 0 && r.count(untold) > 0 || lacksDoors || r.count(detour) > 0 && r.fromAbroad(link) {
		r.repairIn(0)
	}
	return !r.placing.closesLoop(link)
}

func (s *rings) allows(limit *rate.Limiter) bool { return limit.AllowN(s.clock().Add(time.Hour), 1) }

// rung takes a ring, signed or not, from a link that this machine has dialled. What has come down never goes up again.
func (s *rings) rung(from *tie, message wire.Message) {
	if from.rings == nil {
		from.rings = rate.NewLimiter(ringRate, ringBurst)
	}
	if _, member := access.Member(from.link); member && s.allows(from.rings) {
		if s.take(message, from.below == 0); s.config.Onward != nil && s.passesRings() && s.isRelay(from.link) {
			s.config.Onward(message)
		}
		if from.below == 0 {
			node.Send(from.link, new(wire.RingTaken))
		}
	}
}

func (s *rings) isRelay(link node.Link) bool {
	slot, _ := access.Member(link)
	_, named := circuit.Named(s.feed.Sight(), slot)
	return named
}

// Ring takes a ring, signed or not, that enters the depot at this machine.
func (r *Relay) Ring(message wire.Message) { r.rings.take(message, true) }

func (s *rings) take(message wire.Message, up bool) {
	switch m := message.(type) {
	case wire.Ringer:
		s.pass(m, up)
	case *wire.SignedRing:
		head, callee := s.feed.Sight(), m.Ringer.Route().Callee
		if tag := wire.RingTag(head.Network); head.Entry(callee).Depot == s.depot && !s.is(callee) {
			s.env.SendProbe(head.Entry(callee).Address, codec.Append(tag[:], m))
		}
		s.pass(m.Ringer, up)
	}
}

// hear takes a datagram, without its tag, that claims to be a SignedRing for this machine. Its copies cost no signature check.
func (s *rings) hear(datagram []byte) {
	var signed wire.SignedRing
	if codec.Decode(slices.Clone(datagram), &signed) != nil {
		return
	}
	head, ring := s.feed.Sight(), signed.Ringer.Route()
	relay, named := circuit.Named(head, ring.Relay)
	if !named || !s.is(ring.Callee) || s.seen.has(ring, s.env.Uptime()) || s.forged.TokensAt(s.clock().Add(time.Hour)) < 1 {
		return
	}
	if s.config.Spares != nil && !s.config.Spares() {
		return
	}
	if s.config.Verifier.Verify(relay.Machine.Identity, signed.Statement(head.Network), signed.Signature) {
		s.pass(signed.Ringer, false)
	} else {
		s.allows(s.forged)
	}
}

// pass takes a ring for this machine, or sends it to the callee and to the machines that may lie above the callee. So no other leaf hears of it.
// Those machines get it even if the callee has a link here, since only the callee would notice that this link is dead.
func (s *rings) pass(message wire.Ringer, up bool) {
	head, ring := s.feed.Sight(), message.Route()
	if _, named := circuit.Named(head, ring.Relay); !named || s.stopped || s.seen.has(ring, s.env.Uptime()) {
		return
	}
	s.seen.add(ring, s.env.Uptime())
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
		if member && (slot == ring.Callee || between && s.parents[link]) {
			node.Send(link, message)
		}
	}
	for _, t := range s.ties {
		if up && (t.deputed || t.doors != nil && !slices.Contains(t.doors.Slots, t.slot)) {
			node.Send(t.link, message)
		}
	}
}
