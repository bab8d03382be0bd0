package relay

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// The visits that hails prompt are not in the budget for dials, since a hub may be all that many depots can reach. They take turns: a few
// at once to one depot, whose line may be full, and maxVisits in all, for the hub's own.
const maxVisits, maxVisitsToDepot = 16, 3

// hails evens out two peers of which one is cut off. A live tunnel makes no new contact, and perhaps only one
// of its ends can dial the other. So both ping, and whichever is answered with a different mark dials.
type hails struct {
	*Relay
	peers map[uint32]*hail
	// waiting are yet to be visited, oldest first.
	waiting []*hail
	timer   node.Timer
}

// A hail is the latest between this machine and one peer.
type hail struct {
	address netip.AddrPort
	depot   roster.Depot
	// at is when the peer was pinged, and visitAt the earliest that it is visited.
	at, visitAt time.Duration
	// ahead and behind say what answers to that ping have shown. Each is acted on once, since anyone can forge them.
	ahead, behind bool
}

// Hailed pings a peer at an address, after a hail through the tunnel in either direction, or a contact that it left too soon.
func (r *Relay) Hailed(slot uint32, address netip.AddrPort) {
	if r.stopped || !address.IsValid() {
		return
	}
	s, now := &r.hails, r.env.Uptime()
	h := s.peers[slot]
	if h == nil {
		h = new(hail)
		s.peers[slot] = h
	}
	*h = hail{address: address, depot: r.feed.Sight().Entry(slot).Depot, at: now}
	r.gossip.ping(address)
	r.env.After(hailLife, func() {
		if h.at == now {
			delete(s.peers, slot)
			s.waiting = slices.DeleteFunc(s.waiting, func(other *hail) bool { return other == h })
		}
	})
}

// answered takes a peer's mark. One that has more is tried as any that answers a ping is, which spares a late depot's line.
func (s *hails) answered(slot uint32, theirs wire.Mark) {
	h, own := s.peers[slot], s.feed.Released()
	if h == nil || s.env.Uptime()-h.at > answerTime {
		return
	}
	// A digest does not say who lacks a denial, and a visit carries them both ways.
	onlyLate := own.Denials == [8]byte{} && s.feed.Overdue()
	switch behind := theirs.Height < own.Height || theirs.Height == own.Height && theirs.Denials != own.Denials && !onlyLate; {
	case !behind && !h.ahead && theirs != own:
		h.ahead = true
		s.gossip.compare(partner{candidate: candidate{address: h.address.String(), beat: machineBeat}, mate: h.depot == s.depot}, theirs)
	case behind && !h.behind:
		if h.behind, h.visitAt = true, s.env.Uptime()+s.feed.RankWait(); !slices.Contains(s.waiting, h) {
			s.waiting = append(s.waiting, h)
		}
		if s.timer == nil {
			s.visit()
		}
	}
}

// visit dials those whose turn has come.
func (s *hails) visit() {
	visits, toDepot := 0, map[roster.Depot]int{}
	for _, t := range s.ties {
		if t.hail != nil && t.use == trial {
			visits++
			toDepot[t.hail.depot]++
		}
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(h *hail) bool {
		due := h.behind && s.env.Uptime() >= h.visitAt // one that has been pinged again keeps its place
		if !due || visits >= maxVisits || toDepot[h.depot] >= maxVisitsToDepot || h.depot != s.depot && s.feed.Yielding() {
			return false
		}
		visits++
		toDepot[h.depot]++
		s.try(candidate{address: h.address.String(), hail: h})
		return true
	})
	if len(s.waiting) > 0 && s.timer == nil && !s.stopped {
		s.timer = s.env.After(lookGap, func() {
			s.timer = nil
			s.visit()
		})
	}
}
