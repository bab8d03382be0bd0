package relay

import (
	"math"
	"net/netip"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A signer keeps signerLinks, and dials signerDials at a time to find them: it has no port for pings.
// At most depotLinks go to one depot, since each sends its own marks and denials across that uplink.
const signerLinks, signerDials, depotLinks = 6, 12, 3

// One that nobody hears dials urgentDials at a time, which finds one machine in a thousand within seconds.
const urgentDials = 64

// maxWelcomes is low, because in a burst each may send a roster over a full uplink.
const maxWelcomes = 4

// ForSigner keeps links to a few machines, so that what a signer knows reaches the fleet without the coordinator.
func ForSigner(env node.Env, f *feed.Feed) *Links {
	l := &Links{env: env, feed: f, failures: map[string]failure{}, searchBegan: env.Uptime()}
	s := signer{l}
	l.owner, l.urgent = s, s.unheard
	l.repairIn(0)
	f.Board().SendToDepots(f.Furthest)
	restart := func() { // with news and nobody to tell, it searches as it does at first
		if len(l.far(true)) == 0 {
			l.searchBegan = env.Uptime()
			l.repairIn(0)
		}
	}
	f.Watch(restart)
	epoch := f.Furthest().Authority().Epoch
	f.Watch(func() {
		if head := f.Furthest(); head.Authority().Epoch != epoch && len(head.Settings().Relays) > 0 {
			epoch = head.Authority().Epoch
			l.repairIn(0)
		}
	})
	f.WatchDenials(func(trust.Denial) { restart() })
	node.Every(env, signerTrial*3/4, signerTrial*5/4, func() {
		if slot, found := l.draw(0); found && s.linksInto(s.depotOf(slot)) < depotLinks {
			l.Try(f.Furthest().Roster.Entry(slot).Address)
		}
	})
	return l
}

type signer struct{ *Links }

func (s signer) choose() {
	s.roam(min(signerLinks, int(s.feed.Furthest().Summary.Machines)), spare, func() {
		dials := signerDials
		if s.unheard() && s.now-s.searchBegan > answerTime {
			dials = urgentDials
		}
		s.dialMore(dials)
	})
	s.keepRelays(circuit.Ranked(&s.feed.Furthest().Sight, 0), math.MaxInt, math.MaxInt, spare)
}

// dialMore draws only among machines that may be dialled now, or else a crowd of the others could hide the last one that runs.
func (s signer) dialMore(dials int) {
	full := map[roster.Depot]bool{}
	unfit := func(e roster.Location) bool { return full[e.Depot] || !s.rested(e.Address.String(), longRest) }
	for dials > 0 {
		slot, found := s.drawUnless(0, unfit)
		if !found {
			return
		}
		if depot := s.depotOf(slot); s.linksInto(depot) >= depotLinks {
			full[depot] = true
		} else {
			s.dialFar(slot)
			dials--
		}
	}
}

// unheard reports whether the signer has a link to no machine, while the replicas may not be telling them of its denials or its head.
// That ends some time after its last news, since a fleet may have none that can be dialled.
func (s signer) unheard() bool {
	return (s.feed.Blocklist().InForce() > 0 || s.feed.Blocklist().LockOff() || s.feed.Overdue()) && len(s.far(true)) == 0 && s.now-s.searchBegan < urgentFor
}

func (s signer) depotOf(slot uint32) roster.Depot { return s.feed.Furthest().Roster.Entry(slot).Depot }

// linksInto counts those to a depot that are alive, and the dials that are new or show signs of life.
func (s signer) linksInto(depot roster.Depot) int {
	return s.count(func(t *tie) bool {
		silence, age := t.link.Silence(), s.env.Uptime()-t.since
		return t.far && s.depotOf(t.slot) == depot && (t.live() || age < hedge || silence < min(age-time.Millisecond, answerTime))
	})
}

func (signer) received(*tie, wire.Message) {}

func (signer) is(uint32) bool { return false }

// Welcome tries a machine that has just been told of its admission. It knows no address but the replicas' until it
// has a roster, and they may withhold that. One that is left out in a burst asks again, and is welcomed then.
func (l *Links) Welcome(newcomer netip.AddrPort) {
	l.env.After(welcomeAfter, func() {
		if l.count(func(t *tie) bool { return t.newcomer }) < maxWelcomes && l.find(newcomer.String()) == nil {
			l.try(candidate{address: newcomer.String(), newcomer: true})
		}
	})
}
