package relay

import (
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

// broadcasts carry a denial to machines whose links have all died at once, and who do not know it yet. A head sends it
// by datagram to the rest of its depot, and to a few machines in others. If it is news to one of those, that one does the same.
// The datagram holds the whole denial, so however late a depot is, nobody dials because of it.
type broadcasts struct {
	*Relay
	// pending are the denials that wait to be shouted, and that nobody else of the depot has shouted yet.
	pending map[trust.Hash]bool
	// latest is the last shout to have been planned, until it is sent.
	latest *shout
	// hearing is the broadcast that the feed is being given.
	hearing *wire.Broadcast
	// awaiting is set while a parent has time to repeat a denial.
	awaiting bool
	// covers is a door's part.
	covers covers
	// sent and refused bound the work that a run of denials, or of forged broadcasts, can cause.
	sent, refused *rate.Limiter
}

// maxShouted is the size in bytes of the largest denial that is shouted.
const maxShouted = 320

// A shout is the denials of one burst, which share a timer and datagrams.
type shout struct {
	denials []trust.Denial
	since   time.Duration
}

func (r *Relay) startBroadcasts() {
	r.broadcasts = broadcasts{Relay: r, sent: rate.NewLimiter(rate.Every(broadcastGap), broadcastBurst), refused: rate.NewLimiter(rate.Every(answerGap), answerBurst)}
	tag := wire.BroadcastTag(r.feed.State().Network)
	r.env.PreferProbes(tag[:])
	r.feed.Board().SetDepot(r.depot)
	r.broadcasts.covers = newCovers(&r.broadcasts)
	r.feed.WatchDenials(r.broadcasts.covers.onNews)
	r.feed.WatchDenials(r.broadcasts.onNews)
}

func (s *broadcasts) datagrams(route wire.Route, denials ...trust.Denial) [][]byte {
	return broadcast.Datagrams(s.feed.State().Network, route, denials)
}

func (s *broadcasts) onNews(d trust.Denial) {
	if s.hearing != nil { // parents that are alive would have brought it
		s.doubt()
	} else {
		s.awaitRepeat()
	}
	// While a depot starts, all that is open is news.
	if s.stopped || s.config.Direct || s.Presence() == Mobile || !s.listed() || s.env.Uptime() < s.started+answerTime {
		return
	}
	switch {
	case s.hearing != nil:
		if s.hearing.Route == wire.ShoutAbroad {
			s.plan(d)
		}
	case s.head && (s.chart.rank < feed.Roots || s.env.Uptime() >= s.headSince+detourTime): // many are heads for a moment
		s.plan(d)
	case s.doors.linked:
		s.standBy(d)
	}
}

// standBy has a door shout unless another machine does so first. While the tree grows back, a door may have a parent again
// and the depot no head that shouts. In a run of denials a head's silence means nothing, so the door only spends its budget.
func (s *broadcasts) standBy(d trust.Denial) {
	if s.sent.TokensAt(s.clock()) > broadcastBurst/2 {
		s.plan(d)
	} else {
		s.sent.AllowN(s.clock(), 1)
	}
}

// awaitRepeat follows a denial that may have come from a twin or a stranger. A parent that is alive soon repeats it on its link.
// So each denial shows a dead parent, and the next need not depend on one source.
func (s *broadcasts) awaitRepeat() {
	if s.awaiting {
		return
	}
	s.awaiting = true
	wait := hedge + s.slack
	s.env.After(wait, func() {
		s.awaiting = false
		if t := s.source(); t != nil && t.near && t.link.Silence() > wait+moment {
			t.challenge()
			s.repairIn(0)
		}
	})
}

func (s *broadcasts) plan(d trust.Denial) {
	if _, isSecret := d.(*trust.Disablement); isSecret || len(codec.Encode(&wire.Broadcast{Denials: []trust.Denial{d}})) > maxShouted || !s.sent.AllowN(s.clock(), 1) {
		return
	}
	if s.latest == nil || s.env.Uptime() > s.latest.since+broadcastAfter/2 { // a later one must have time to go down the tree first
		planned := &shout{since: s.env.Uptime()}
		s.latest = planned
		s.env.After(s.wait(), func() { s.send(planned) })
	}
	if s.pending == nil {
		s.pending = map[trust.Hash]bool{}
	}
	s.latest.denials, s.pending[d.ID()] = append(s.latest.denials, d), true
}

func (s *broadcasts) wait() time.Duration {
	switch {
	case s.hearing != nil: // the links have had their time already
		return node.Jitter(s.env, 0, echoAfter)
	case s.chart.rank >= feed.Roots:
		return node.Jitter(s.env, echoAfter, 2*echoAfter)
	case s.chart.rank > 0:
		return echoAfter
	}
	return broadcastAfter
}

func (s *broadcasts) send(planned *shout) {
	if s.latest == planned {
		s.latest = nil
	}
	var denials []trust.Denial
	for _, d := range planned.denials {
		if id := d.ID(); s.pending[id] {
			denials = append(denials, d)
			delete(s.pending, id)
		}
	}
	if len(denials) == 0 {
		return
	}
	mates := s.chart.membersNow()
	if len(mates) >= smallDepot { // a smaller one's machines have as many links outside as it would send datagrams
		far := s.chart.abroad().broadcasts
		for _, datagram := range s.datagrams(wire.ShoutAbroad, denials...) {
			s.env.SendProbes(s.addresses(far[:min(len(far), len(mates))]), datagram)
		}
	}
	var shouters, others []uint32 // the former may be about to shout too
	for rank, slot := range mates {
		if rank < wire.MaxDoors || s.doors.list != nil && slices.Contains(s.doors.list.Slots, slot) {
			shouters = append(shouters, slot)
		} else {
			others = append(others, slot)
		}
	}
	home := append(s.addresses(shouters), s.unlinked(others)...)
	for _, datagram := range s.datagrams(wire.ShoutAtHome, denials...) {
		s.env.SendProbes(home, datagram)
	}
}

func (s *broadcasts) hear(datagram []byte) {
	var heard wire.Broadcast
	if codec.Decode(slices.Clone(datagram), &heard) != nil {
		return
	}
	s.covers.note(&heard)
	if !heard.IsShout() {
		s.feed.Board().Hear(&heard)
		return
	}
	s.feed.Board().TakeHeard() // what a parent has brought is no news of this shout's
	s.hearing = &heard
	for _, d := range heard.Denials {
		if heard.Route == wire.ShoutAtHome {
			delete(s.pending, d.ID())
		}
		s.deny(d, s.refused)
	}
	s.hearing = nil
}

// enter takes the denials that have come on a door's link. Each link has its own limit, which no forged datagram can use up.
func (s *broadcasts) enter(from *tie, denials []trust.Denial) {
	if from.refused == nil {
		from.refused = rate.NewLimiter(rate.Every(answerGap), answerBurst)
	}
	s.bringing = from
	for _, d := range denials {
		s.deny(d, from.refused)
	}
	s.bringing = nil
}

func (s *broadcasts) deny(d trust.Denial, refused *rate.Limiter) {
	if refused.TokensAt(s.clock()) >= 1 && s.feed.Deny(d) != nil {
		refused.AllowN(s.clock(), 1)
	}
}
