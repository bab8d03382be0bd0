package fetch

import (
	"slices"
	"time"
)

const (
	// leastPiece fills one packet, and six of them make a chunk.
	leastPiece = 1366
	// denialWindow lets the top of a depot's tree ask for a denial of a thousand machines in one round trip.
	// If the denial names that machine, its replica hangs up as soon as the block is sealed.
	denialWindow = 48 << 10
	// nearWindow is the fixed window of a stream that crosses no uplink.
	nearWindow = 256 << 10
)

// A stream is what a node has asked of one source and has yet to get.
type stream[S comparable] struct {
	asked    []ask[S]
	inFlight int
	// path is nil for a source in the depot.
	path *path
	// heardAt is when a piece last came, or else when the stream stopped being idle.
	heardAt time.Duration
	// patchBytes is the size of the last patch, which is the guess for the next.
	patchBytes int
}

// An ask is one request.
type ask[S comparable] struct {
	tag   uint32
	job   *job[S]
	bytes int
	// ahead is the bytes that were in flight at that time, with this request's own.
	at    time.Duration
	ahead int
}

func (s *stream[S]) window() int {
	if s.path == nil {
		return nearWindow
	}
	return s.path.window()
}

// hasRoom also lets the stream run empty when its path is due to be measured.
func (s *stream[S]) hasRoom(now time.Duration) bool {
	if s.path != nil && s.path.due(now) {
		return len(s.asked) == 0
	}
	return s.inFlight+s.pieceBytes()/2 <= s.window()
}

// pieceBytes keeps several requests under way, and few on a wide line. The first is small, since it measures the round trip.
func (s *stream[S]) pieceBytes() int {
	if s.path != nil && len(s.asked) == 0 {
		return leastPiece
	}
	return max(1, s.window()/4/leastPiece) * leastPiece
}

// awaits reports whether the source has yet to answer a request for a part.
func (s *stream[S]) awaits(p *part) bool {
	return p.dueAt > 0 && slices.ContainsFunc(s.asked, func(a ask[S]) bool { return a.job.offer.parts[a.job.index] == p })
}

func (s *stream[S]) add(a ask[S]) {
	if len(s.asked) == 0 {
		s.heardAt = a.at
	}
	s.inFlight += a.bytes
	a.ahead = s.inFlight
	s.asked = append(s.asked, a)
}

// answered removes the oldest request, and returns it.
func (s *stream[S]) answered(now time.Duration) ask[S] {
	a := s.asked[0]
	s.asked[0], s.asked = ask[S]{}, s.asked[1:]
	s.inFlight, s.heardAt = s.inFlight-a.bytes, now
	if s.path != nil {
		s.path.measure(now, max(now-a.at, 1), a.bytes, a.ahead)
	}
	return a
}
