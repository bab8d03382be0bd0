package tunnel

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"meshlock/internal/protocol/circuit/lane"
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

func (s *silences) heard(origins []lane.Origin) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, origin := range origins {
		if i == 0 || origin != origins[i-1] {
			delete(s.of, origin.From)
		}
	}
}

// sending returns the ration of each run.
func (s *silences) sending(runs []Run, now time.Time) []*ration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.swept) >= lull {
		s.swept = now
		maps.DeleteFunc(s.of, func(_ netip.AddrPort, q *silence) bool { return now.Sub(q.last) >= lull })
	}
	rations := make([]*ration, len(runs))
	for i, run := range runs {
		rations[i] = s.rationOf(run.To.From, now)
	}
	return rations
}

func (s *silences) rationOf(to netip.AddrPort, now time.Time) *ration {
	q := s.of[to]
	if q == nil || now.Sub(q.last) >= lull {
		q = &silence{first: now}
		s.of[to] = q
	}
	q.last = now
	q.ration.overdue.Store(now.Sub(q.first) >= unansweredFor)
	return &q.ration
}
