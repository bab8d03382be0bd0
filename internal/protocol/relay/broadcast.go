package relay

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/broadcast"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// broadcasts carry a denial to machines whose links have all died at once, and who do not know it yet. One machine shouts it:
// it sends it by datagram to the rest of its depot, and to a few machines in others. If it is news to one of those, that one does the same.
// The datagram holds the whole denial, so however late a depot is, nobody dials because of it.
//
// Each head and door plans to shout, the lowest first, and keeps quiet once it hears another. A shout takes along all that wait,
// so a run of denials makes shouts fuller and not more frequent, and none is left out.
type broadcasts struct {
	*Relay
	waiting []unshouted
	timer   node.Timer
	// fromSigner, fromParent and shouted have the denials that datagrams of each route have lately brought.
	fromSigner, fromParent, fromAbroad, shouted recent[trust.Hash]
	// shoutAt and treeAt are the uptimes of the latest shout, and of the latest datagram of a signer or a parent.
	shoutAt, treeAt time.Duration
	// awaiting is set while a parent has time to repeat a denial.
	awaiting bool
	// rounds bounds the shouts, and abroad the denials that they take to other depots.
	rounds, abroad *rate.Limiter
}

// maxShouted is the size in bytes of the largest denial that is shouted to other depots, or to one whose tree works.
// More than maxUnshouted denials at once are left to the links.
const maxShouted, maxUnshouted = 320, 256

type unshouted struct {
	trust.Denial
	id  trust.Hash
	due time.Duration
	// treeDue, unless it is 0, is when a parent should have brought it too. If none has, the tree is dead.
	treeDue time.Duration
	small   bool
}

func (r *Relay) startBroadcasts() {
	lately := recent[trust.Hash]{life: hedge}
	r.broadcasts = broadcasts{
		Relay: r, fromSigner: lately, fromParent: lately, fromAbroad: lately, shouted: lately,
		rounds: rate.NewLimiter(rate.Every(shoutAllAfter), broadcastBurst), abroad: rate.NewLimiter(rate.Every(broadcastGap), broadcastBurst),
	}
	tag := wire.BroadcastTag(r.feed.State().Network)
	r.env.PreferProbes(tag[:])
	r.feed.Board().SetDepot(r.depot)
	r.feed.WatchDenials(r.broadcasts.onNews)
}

func (s *broadcasts) onNews(d trust.Denial) {
	now := s.env.Uptime()
	s.awaitRepeat()
	if !s.mayShout(now) && (s.bringing == nil || s.bringing.near) || s.stopped || s.config.Direct || s.Presence() == Mobile || len(s.waiting) == maxUnshouted {
		return
	}
	u := unshouted{Denial: d, id: d.ID(), due: never}
	if _, isSecret := d.(*trust.Disablement); isSecret || s.shouted.has(u.id, now) {
		return
	}
	lower, listed := s.doors.place()
	if !listed {
		lower = min(s.chart.rank, wire.MaxDoors)
	}
	root := s.head && (s.chart.rank < feed.Roots || now >= s.headSince+detourTime) // many are heads for a moment
	fromAbroad := s.fromAbroad.has(u.id, now) && !s.fromParent.has(u.id, now)
	outside := s.bringing != nil && (s.bringing.relays || s.bringing.far) || s.fromSigner.has(u.id, now) || s.head && s.doors.linked
	if outside && !root && broadcast.ForDoors(d) {
		u.treeDue = now + shoutAfter + time.Duration(lower)*shoutGap
	}
	// While a depot starts, all that is open is news.
	if (root || s.doors.linked || fromAbroad || u.treeDue != 0) && s.listed() && now >= s.started+answerTime {
		u.small = len(codec.Encode(&wire.Broadcast{Denials: []trust.Denial{d}})) <= maxShouted
	}
	switch {
	case !u.small:
	case fromAbroad: // the links have had their time already
		u.due = now + node.Jitter(s.env, 0, 2*shoutAllAfter)
	case lower == wire.MaxDoors:
		u.due = now + node.Jitter(s.env, echoAfter, 2*echoAfter)
	case root:
		u.due = now + shoutAllAfter + time.Duration(lower)*shoutAllStep
	default: // two doors may have different lists, and so the same place
		u.due = now + shoutAllAfter + time.Duration(lower+1)*shoutAllStep + node.Jitter(s.env, 0, shoutAllStep/2)
	}
	if u.small || u.treeDue != 0 {
		s.waiting = append(s.waiting, u)
		s.setTimer()
	}
}

const never = time.Duration(math.MaxInt64)

// mayShout spares the many machines that never shout the hashing of each denial. Without relays, a door is whichever machine a signer sends to.
func (s *broadcasts) mayShout(now time.Duration) bool {
	return s.head || s.doors.linked || len(s.waiting) > 0 || !s.fromSigner.empty(now) || !s.fromAbroad.empty(now)
}

// awaitRepeat follows a denial that may have come from a shout, a twin or a stranger. A parent that is alive soon sends it too, and repeats
// it on its link. So each denial shows a dead parent, and the next need not depend on one source. A parent that is only late is asked nothing.
func (s *broadcasts) awaitRepeat() {
	if s.awaiting {
		return
	}
	s.awaiting = true
	since := s.env.Uptime() - shoutAllAfter
	wait, shouted := hedge+s.slack, s.shoutAt > since && s.treeAt < since && s.bringing == nil
	if shouted {
		wait = broadcastAfter + s.slack
	}
	s.env.After(wait, func() {
		s.awaiting = false
		if t := s.source(); shouted && s.treeAt < since {
			s.doubt()
		} else if !shouted && t != nil && t.near && t.link.Silence() > wait+moment {
			t.challenge()
			s.repairIn(0)
		}
	})
}

func (s *broadcasts) setTimer() {
	due := never
	for _, u := range s.waiting {
		due = min(due, u.due, cmp.Or(u.treeDue, never))
	}
	if s.timer != nil {
		s.timer.Stop()
	}
	if s.timer = nil; due != never {
		lacking := max(0, 1-s.rounds.TokensAt(s.clock()))
		due = max(due, s.env.Uptime()+time.Duration(lacking*float64(shoutAllAfter)))
		s.timer = s.env.After(due-s.env.Uptime(), func() {
			// A machine whose timer is late has yet to read what would call the shout off, and its parents are late too.
			if late := s.env.Uptime() - due; late > shoutGap/5 {
				s.timer = s.env.After(min(2*late, moment), s.shout)
			} else {
				s.shout()
			}
		})
	}
}

// shout sends all that wait, if any is due.
func (s *broadcasts) shout() {
	defer s.setTimer()
	now, due, treeDead := s.env.Uptime(), false, false
	for i := range s.waiting {
		u := &s.waiting[i]
		if u.treeDue != 0 && s.fromParent.has(u.id, now) {
			u.treeDue = 0
		}
		due, treeDead = due || u.due <= now, treeDead || u.treeDue != 0 && u.treeDue <= now
	}
	if s.waiting = slices.DeleteFunc(s.waiting, func(u unshouted) bool { return s.stopped || !u.small && u.treeDue == 0 }); s.stopped || !due && !treeDead {
		return
	}
	s.rounds.ReserveN(s.clock(), 1)
	mates := s.chart.membersNow()
	var all, far []trust.Denial
	for _, u := range s.waiting {
		// A smaller depot's machines have as many links outside as it would send datagrams.
		if all = append(all, u.Denial); u.small && len(mates) >= smallDepot && s.abroad.AllowN(s.clock(), 1) {
			far = append(far, u.Denial)
		}
	}
	s.waiting = nil
	s.send(wire.ShoutAtHome, all, s.audience(mates))
	if len(far) > 0 {
		others := s.chart.abroad().broadcasts
		s.send(wire.ShoutAbroad, far, s.addresses(others[:min(len(others), len(mates))]))
	}
	if treeDead {
		s.doubt()
	}
}

// audience leaves out the machine's own children, but for those that may be about to shout too.
func (s *broadcasts) audience(mates []uint32) []netip.AddrPort {
	var shouters, others []uint32
	for rank, slot := range mates {
		if rank < wire.MaxDoors || s.doors.list != nil && slices.Contains(s.doors.list.Slots, slot) {
			shouters = append(shouters, slot)
		} else {
			others = append(others, slot)
		}
	}
	return append(s.addresses(shouters), s.unlinked(others)...)
}

func (s *broadcasts) send(route wire.Route, denials []trust.Denial, to []netip.AddrPort) {
	for _, datagram := range broadcast.Datagrams(s.feed.State().Network, route, denials) {
		s.env.SendProbes(to, datagram)
	}
}

func (s *broadcasts) hear(datagram []byte) {
	var heard wire.Broadcast
	if codec.Decode(slices.Clone(datagram), &heard) != nil {
		return
	}
	if heard.IsShout() {
		s.shoutAt = s.env.Uptime()
	} else {
		s.treeAt = s.env.Uptime()
	}
	s.note(&heard)
	s.feed.Board().Hear(&heard)
}

func (s *broadcasts) note(heard *wire.Broadcast) {
	now := s.env.Uptime()
	if (heard.Route == wire.FromParent || heard.Route == wire.ShoutAtHome) && !s.mayShout(now) {
		return
	}
	for _, d := range heard.Denials {
		switch id := d.ID(); heard.Route {
		case wire.FromSigner:
			s.fromSigner.add(id, now)
		case wire.ShoutAbroad:
			s.fromAbroad.add(id, now)
		case wire.FromParent:
			s.fromParent.add(id, now)
		default:
			s.shouted.add(id, now)
			if i := slices.IndexFunc(s.waiting, func(u unshouted) bool { return u.id == id }); i >= 0 {
				if s.waiting[i].treeDue != 0 && !s.fromParent.has(id, now) { // a lower door has found the tree dead
					s.doubt()
				}
				s.waiting = slices.Delete(s.waiting, i, i+1)
			}
		}
	}
}

// enter takes the denials that have come on a door's link. Each link has its own limit, which no forged datagram can use up.
func (s *broadcasts) enter(from *tie, denials []trust.Denial) {
	if from.refused == nil {
		from.refused = rate.NewLimiter(rate.Every(answerGap), answerBurst)
	}
	s.bringing = from
	for _, d := range denials {
		if from.refused.TokensAt(s.clock()) >= 1 && s.feed.Deny(d) != nil {
			from.refused.AllowN(s.clock(), 1)
		}
	}
	s.bringing = nil
}
