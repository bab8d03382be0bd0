package relay

import (
	"encoding/binary"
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

// longestRoundTrip is what a patient dial bears. It is twice what WireGuard's own handshake does.
const longestRoundTrip = 2 * answerTime

// lingers reports whether a patient dial has been silent for so long that its peer probably cannot be dialled. It goes on, but takes no other's turn.
func (t *tie) lingers() bool {
	return t.patient && !t.answered && (t.link.Silence() >= answerTime || t.quick && t.link.Silence() >= trialTime)
}

// hails evens out two peers of which one is cut off. A live tunnel makes no new contact, and perhaps only one
// of its ends can dial the other. So both ping, and whichever is answered with a different mark dials.
// Each also tells the other its mark through the tunnel, which stands in for an answer that does not come.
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
	// at is when the peer was pinged.
	at time.Duration
	// ahead and behind say what answers to that ping have shown. Each is acted on once, since anyone can forge them.
	ahead, behind bool
	// Until it has answered, it may be one that cannot be dialled. Quick says that it has within pingTime.
	answered, quick bool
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
	r.pings.ping(address)
	r.env.After(hailLife, func() {
		if h.at == now {
			delete(s.peers, slot)
			s.waiting = slices.DeleteFunc(s.waiting, func(other *hail) bool { return other == h })
		}
	})
}

// Word returns what a peer is to be Told: the height, and the start of the digest of the denials.
func (r *Relay) Word() uint64 {
	own := r.feed.Released()
	return own.Height<<32 | uint64(binary.BigEndian.Uint32(own.Denials[:]))
}

// Told takes a peer's Word, once the ping has had time to be answered.
func (r *Relay) Told(slot uint32, word uint64) {
	r.env.After(pingTime, func() {
		h, theirs := r.hails.peers[slot], r.feed.Released()
		if r.stopped || h == nil || h.answered {
			return
		}
		if theirs.Height = word >> 32; uint32(word) != uint32(r.Word()) {
			theirs.Denials = [8]byte{}
			binary.BigEndian.PutUint32(theirs.Denials[:], uint32(word))
		}
		r.hails.compare(h, theirs)
	})
}

// answered takes the answer to a ping.
func (s *hails) answered(slot uint32, theirs wire.SyncSummary) {
	if h := s.peers[slot]; h != nil && s.env.Uptime()-h.at <= answerTime {
		h.answered, h.quick = true, h.quick || s.env.Uptime()-h.at < pingTime
		s.compare(h, theirs)
	}
}

// compare takes a peer's mark. One that has more is tried as any that answers a ping is, which spares a late depot's line.
func (s *hails) compare(h *hail, theirs wire.SyncSummary) {
	own := s.feed.Released()
	// A digest does not say who lacks a denial, and a visit carries them both ways.
	onlyLate := own.Denials == [8]byte{} && s.feed.Overdue()
	switch behind := theirs.Height < own.Height || theirs.Height == own.Height && theirs.Denials != own.Denials && !onlyLate; {
	case !behind && !h.ahead && theirs != own:
		h.ahead = true
		s.pings.compare(partner{candidate: candidate{address: h.address.String(), beat: machineBeat, patient: true, quick: h.quick}, mate: h.depot == s.depot}, theirs)
	case behind && !h.behind:
		if h.behind = true; !slices.Contains(s.waiting, h) {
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
		if t.hail != nil && t.use == trial && !t.lingers() {
			visits++
			toDepot[t.hail.depot]++
		}
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(h *hail) bool {
		due := h.behind // one that has been pinged again keeps its place
		most, mostToDepot := maxVisits, maxVisitsToDepot
		if !h.answered { // it leaves places for those that have
			most, mostToDepot = most/2, mostToDepot-1
		}
		if !due || visits >= most || toDepot[h.depot] >= mostToDepot || h.depot != s.depot && s.feed.Yielding() {
			return false
		}
		visits++
		toDepot[h.depot]++
		s.try(candidate{address: h.address.String(), hail: h, patient: true, quick: h.quick})
		return true
	})
	if len(s.waiting) > 0 && s.timer == nil && !s.stopped {
		s.timer = s.env.After(dialGap, func() {
			s.timer = nil
			s.visit()
		})
	}
}
