package relay

import (
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// broadcastBatch datagrams go at a time, so that a large depot's do not overflow a socket.
const broadcastBatch = 128

// broadcasts carry a denial to machines whose links have all died at once, and who do not know it yet. A head sends it
// by datagram to the rest of its depot, and to a few machines in others. If it is news to one of those, that one does the same.
// The datagram holds the whole denial, so however late a depot is, nobody dials because of it.
type broadcasts struct {
	*Relay
	// pending are the timers of those that wait, by their datagrams.
	pending map[string]node.Timer
	// hearing is the broadcast that the feed is being given.
	hearing  *wire.Broadcast
	doubting bool
	// sent and refused bound the work that a run of denials, or of forged broadcasts, can cause.
	sent, refused *rate.Limiter
}

func (r *Relay) startBroadcasts() {
	r.broadcasts = broadcasts{Relay: r, sent: rate.NewLimiter(rate.Every(broadcastGap), broadcastBurst), refused: rate.NewLimiter(rate.Every(answerGap), answerBurst)}
	r.feed.WatchDenials(r.broadcasts.onNews)
}

func (s *broadcasts) datagram(d *trust.Denial, abroad bool) []byte {
	return codec.Encode(&wire.Broadcast{Network: wire.BroadcastTag(s.feed.State().Network), Abroad: abroad, Denial: *d})
}

func (s *broadcasts) onNews(d *trust.Denial) {
	if s.stopped || s.config.Direct || !s.listed() || s.hearing == nil && !s.head || s.hearing != nil && !s.hearing.Abroad {
		return
	}
	// While a depot starts, many are heads for a moment, and all that is open is news to them.
	if now := s.env.Uptime(); now < s.started+answerTime || s.hearing == nil && s.chart.rank >= feed.Roots && now < s.headSince+detourTime {
		return
	}
	home, wait := s.datagram(d, false), broadcastAfter
	if len(home) > node.MaxOldProbe || !s.sent.AllowN(s.clock(), 1) {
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
			s.send(s.addresses(far[:min(len(far), len(mates))]), s.datagram(d, true))
		}
		s.send(append(s.addresses(mates[:first]), s.unlinked(mates[first:])...), home)
	})
}

func (s *broadcasts) send(to []netip.AddrPort, datagram []byte) {
	for _, address := range to[:min(len(to), broadcastBatch)] {
		s.env.SendProbe(address, datagram)
	}
	if len(to) > broadcastBatch {
		s.env.After(time.Millisecond, func() { s.send(to[broadcastBatch:], datagram) })
	}
}

func (s *broadcasts) hear(datagram []byte) {
	if timer := s.pending[string(datagram)]; timer != nil {
		timer.Stop()
		delete(s.pending, string(datagram))
		return
	}
	if !s.doubting { // links that are alive have brought it by then
		s.doubting = true
		s.env.After(broadcastAfter, func() {
			s.doubting = false
			s.doubt()
		})
	}
	var broadcast wire.Broadcast
	if s.refused.TokensAt(s.clock()) < 1 || codec.Decode(slices.Clone(datagram), &broadcast) != nil {
		return
	}
	s.hearing = &broadcast
	if s.feed.Deny(&broadcast.Denial) != nil {
		s.refused.AllowN(s.clock(), 1)
	}
	s.hearing = nil
}
