package relay

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A lost machine has no roster that shows its depot, and asks the replicas for a place.
// A whole fleet may do that at once, so it asks by datagram. It uses a link, which costs a
// replica a handshake, only once datagrams have gone unanswered while one was listening.

const (
	// probeTimeout is how long a datagram gets before the next step.
	probeTimeout = 275 * time.Millisecond
	// So many datagrams come before the first knock, before each later one, and after one that was answered.
	firstProbes, laterProbes, lastProbes = 1, 4, 4
	// maxStagger bounds the time over which machines that waited for the replicas dial their parents.
	// A small fleet needs less, and a machine's slot is all that tells it of the fleet's size.
	maxStagger, firstSlotStagger, staggerPerSlot = 2 * time.Second, 200 * time.Millisecond, 500 * time.Microsecond
)

// linksForSources starts at another replica after each answer, in case that led nowhere.
func (r *Relay) linksForSources() []candidate {
	return r.replicas(int(r.config.Slot)+r.main.redirects, rootBeat, true)
}

func (r *Relay) planLost() []candidate {
	plan := r.linksForSources()
	if r.main.current != nil || r.config.Slot >= roster.MaxSlots {
		return plan // one that is still joining has no slot, so no datagram could reach it
	}
	count := firstProbes
	if r.main.pause > 0 {
		count = laterProbes
	}
	first := probes(plan, 0, count)
	for i := range plan {
		plan[i].knock = len(first) > 0
	}
	return append(first, plan...)
}

// probes goes round the replicas from a starting point. Those known only by name get no datagram.
func probes(replicas []candidate, start, count int) (plan []candidate) {
	for i := range count {
		c := replicas[(start+i)%len(replicas)]
		if _, err := netip.ParseAddrPort(c.address); err == nil {
			c.byProbe = true
			plan = append(plan, c)
		}
	}
	return plan
}

func (s *source) probe(a *attempt) {
	r := s.relay
	s.probed = a
	probe := wire.SourcesProbe{Network: wire.SourcesTag(r.feed.State().Network), Slot: r.config.Slot}
	r.env.SendProbe(netip.MustParseAddrPort(a.address), codec.Encode(&probe))
}

func (s *source) awaitsPlace() bool { return s.probed != nil && s.current == nil && !s.stopped }

// hasParent reports whether the machine follows or dials another, or waits for its turn to.
func (s *source) hasParent() bool {
	return s.staggered() || s.current != nil && !s.current.replica || slices.ContainsFunc(s.attempts, func(a *attempt) bool { return !a.replica })
}

func (s *source) staggered() bool { return s.redirects == 1 && s.relay.env.Uptime() < s.staggeredUntil }

func (s *source) knock(a *attempt) {
	s.knocked = a
	s.relay.env.Knock(a.address, func(listening bool) {
		switch {
		case s.knocked == nil || !s.awaitsPlace():
		case listening:
			links, start := s.relay.linksForSources(), 0
			for i := range links {
				if links[i].address == a.address {
					start = i
				}
			}
			s.knocked, s.searching = nil, true
			s.remaining = slices.Concat(probes(links, start, lastProbes), links[start:], links[:start])
			s.tryNext()
		case s.knocked == a && s.searching:
			s.tryNext()
		}
	})
}

// onSourcesProbe takes one answer for each question. A forged one costs as much
// time as a lying replica's.
func (s *source) onSourcesProbe(m *wire.SourcesProbe) {
	if s.awaitsPlace() && m.Answer && m.Slot == s.relay.config.Slot {
		s.probed.redirect(&m.Sources)
	}
}

// redirect tries the machines that a replica suggested, and then that replica.
// If they bring no roster, the machine goes stale and visits elsewhere.
func (a *attempt) redirect(sources *wire.Sources) {
	s := a.source
	s.redirects++
	a.askSources, s.probed, s.slowness = false, nil, min(s.relay.env.Uptime()-s.soughtAt, crowdedTimeout/2)
	if len(sources.Addresses) == 0 && !a.byProbe {
		s.relay.feed.Follow(a.link, a.beat)
		return
	}
	s.remaining, s.searching = nil, true
	for _, address := range sources.Addresses {
		s.remaining = append(s.remaining, candidate{address: address.String(), beat: machineBeat})
	}
	last := candidate{address: a.address, key: a.key, beat: rootBeat, replica: true}
	if len(sources.Addresses) > 0 {
		last.beat, last.makeshift = directBeat, true
	}
	s.remaining = append(s.remaining, last)
	for len(s.attempts) > 0 {
		s.drop(s.attempts[0])
	}
	// All that waited are answered together. Roots, and machines with traffic, get their rosters first.
	stagger := min(s.slowness/2, maxStagger, firstSlotStagger+time.Duration(s.relay.config.Slot)*staggerPerSlot)
	if a.byProbe && last.makeshift && s.slowness > probeTimeout {
		s.staggeredUntil = s.relay.env.Uptime() + stagger
		s.after(node.Jitter(s.relay.env, stagger*3/4, stagger), s.tryNext)
	} else {
		s.tryNext()
	}
}
