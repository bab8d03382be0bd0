package relay

import (
	"slices"

	"golang.org/x/time/rate"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// broadcasts carry a denial to machines whose links have all died at once, and who do not know it yet. A head sends it
// by datagram to the rest of its depot, and to a few machines in others. If it is news to one of those, that one does the same.
// The datagram holds the whole denial, so however late a depot is, nobody dials because of it.
type broadcasts struct {
	*Relay
	// pending are the timers of those that wait, by their datagrams.
	pending map[string]node.Timer
	// hearing is the broadcast that the feed is being given.
	hearing *wire.Broadcast
	// sent and refused bound the work that a run of denials, or of forged broadcasts, can cause.
	sent, refused *rate.Limiter
}

func (r *Relay) startBroadcasts() {
	r.broadcasts = broadcasts{Relay: r, sent: rate.NewLimiter(rate.Every(broadcastGap), broadcastBurst), refused: rate.NewLimiter(rate.Every(answerGap), answerBurst)}
	r.feed.Board().SetDepot(r.depot)
	r.feed.WatchDenials(r.broadcasts.onNews)
}

func (s *broadcasts) datagram(d *trust.Denial, route wire.Route) []byte {
	return codec.Encode(&wire.Broadcast{Network: wire.BroadcastTag(s.feed.State().Network), Route: route, Denials: []*trust.Denial{d}})
}

func (s *broadcasts) onNews(d *trust.Denial) {
	if s.hearing != nil { // parents that are alive would have brought it
		s.doubt()
	}
	if s.stopped || s.config.Direct || !s.listed() || s.hearing == nil && !s.head || s.hearing != nil && s.hearing.Route != wire.ShoutAbroad {
		return
	}
	// While a depot starts, many are heads for a moment, and all that is open is news to them.
	if now := s.env.Uptime(); now < s.started+answerTime || s.hearing == nil && s.chart.rank >= feed.Roots && now < s.headSince+detourTime {
		return
	}
	home, wait := s.datagram(d, wire.ShoutAtHome), broadcastAfter
	if len(home) > node.MaxOldProbe || d.Kind == trust.DenyDisable || !s.sent.AllowN(s.clock(), 1) {
		return
	}
	if s.hearing != nil { // the links have had their time already
		wait = node.Jitter(s.env, 0, echoAfter)
	} else if s.chart.rank > 0 {
		wait = node.Jitter(s.env, echoAfter, 2*echoAfter)
	}
	if s.pending == nil {
		s.pending = map[string]node.Timer{}
	}
	s.pending[string(home)] = s.env.After(wait, func() {
		delete(s.pending, string(home))
		mates := s.chart.members()
		first := min(len(mates), 2*feed.Roots) // which may be about to broadcast too
		if len(mates) >= smallDepot {          // a smaller one's machines have as many links outside as it would send datagrams
			far := s.chart.abroad().broadcasts
			s.env.SendProbes(s.addresses(far[:min(len(far), len(mates))]), s.datagram(d, wire.ShoutAbroad))
		}
		s.env.SendProbes(append(s.addresses(mates[:first]), s.unlinked(mates[first:])...), home)
	})
}

func (s *broadcasts) hear(datagram []byte) {
	if timer := s.pending[string(datagram)]; timer != nil {
		timer.Stop()
		delete(s.pending, string(datagram))
		return
	}
	var broadcast wire.Broadcast
	if codec.Decode(slices.Clone(datagram), &broadcast) != nil {
		return
	}
	if !broadcast.IsShout() {
		s.feed.Board().Hear(&broadcast)
		return
	}
	if s.refused.TokensAt(s.clock()) < 1 {
		return
	}
	s.hearing = &broadcast
	if s.feed.Deny(broadcast.Denials[0]) != nil {
		s.refused.AllowN(s.clock(), 1)
	}
	s.hearing = nil
}
