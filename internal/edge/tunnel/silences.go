package tunnel

import (
	"maps"
	"net/netip"
	"sync"
	"time"
)

const (
	// A receiver that has been sent datagrams for unansweredFor, and has sent none, is rationed.
	// Its peer would have pinged it by then, and Linux takes longer to give a neighbour up.
	unansweredFor = 2500 * time.Millisecond
	// After a lull it starts afresh, since the last datagram of any exchange goes unanswered.
	lull = 2 * time.Second
)

// silences gives a relay, which has no sessions, a ration for each receiver that has not answered.
type silences struct {
	mu    sync.Mutex
	of    map[netip.AddrPort]*silence
	swept time.Time
}

type silence struct {
	ration      ration
	first, last time.Time // of the datagrams sent
}

func (s *silences) heard(from netip.AddrPort) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.of, from)
}

func (s *silences) sending(to netip.AddrPort, now time.Time) *ration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.swept) >= lull {
		s.swept = now
		maps.DeleteFunc(s.of, func(_ netip.AddrPort, q *silence) bool { return now.Sub(q.last) >= lull })
	}
	q := s.of[to]
	if q == nil || now.Sub(q.last) >= lull {
		q = &silence{first: now}
		s.of[to] = q
	}
	q.last = now
	q.ration.overdue.Store(now.Sub(q.first) >= unansweredFor)
	return &q.ration
}
