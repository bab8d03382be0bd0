package fetch

import "time"

const (
	// A stream across an uplink starts with a window of firstWindow bytes, which a line of 0.2 Mbit/s carries in a quarter of a second.
	leastWindow, firstWindow, mostWindow = leastPiece, 6 << 10, 1 << 20
	// contestedQueue takes the place of targetQueue on a line that has half as long a queue without the stream.
	contestedQueue = 5 * targetQueue
	// eagerWindow is the least window for a small object on such a line, where each round trip is slow and may stall.
	eagerWindow = 32 << 10
	// denialWindow lets the top of a depot's tree ask for a denial of a thousand machines in one round trip.
	// If the denial names that machine, its replica hangs up as soon as the block is sealed.
	denialWindow = 48 << 10
	// nearWindow is the fixed window of a stream that crosses no uplink.
	nearWindow = 256 << 10
	// leastPiece fills one packet, and six of them make a chunk.
	leastPiece = 1366
)

// A stream is what a node has asked of one source and has yet to get.
//
// A router serves its packets in order, so a denial waits behind whatever a download has put in the router's queue.
// The window is therefore held to what the path carries in its own round trip and targetQueue more.
type stream[S comparable] struct {
	asked            []ask[S]
	window, inFlight int
	near             bool
	// quickest is the shortest round trip that the path has shown since measuredAt, or 0.
	quickest, measuredAt time.Duration
	// free is the round trip of a free line.
	free time.Duration
	// contested says that the line had a long queue without this stream. Yielding would then shorten no queue, and only starve the download.
	contested bool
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

// hasRoom also lets the stream run empty now and then. The next answer shows the round trip without the stream's own queue.
// Otherwise a path that has become longer, or a queue of other traffic, would keep the window shut.
func (s *stream[S]) hasRoom(now time.Duration) bool {
	period := max(Patience, 16*s.free)
	if s.contested {
		period += Limit / 4
	}
	if !s.near && now-s.measuredAt >= period {
		if len(s.asked) > 0 {
			return false
		}
		s.quickest, s.measuredAt = 0, now
	}
	return s.inFlight+s.pieceBytes()/2 <= s.window
}

// pieceBytes keeps several requests under way, and few on a wide line.
func (s *stream[S]) pieceBytes() int { return max(1, s.window/4/leastPiece) * leastPiece }

func (s *stream[S]) add(a ask[S]) {
	if len(s.asked) == 0 {
		s.heardAt = a.at
	}
	s.inFlight += a.bytes
	a.ahead = s.inFlight
	s.asked = append(s.asked, a)
}

// answered doubles the window in each round trip that shows no queue. Any other round trip measures the line.
func (s *stream[S]) answered(now time.Duration, a ask[S]) {
	took := max(now-a.at, 1)
	s.inFlight, s.heardAt = s.inFlight-a.bytes, now
	if a.ahead == a.bytes {
		was := s.contested
		s.contested = took > s.free+contestedQueue/2
		if was && !s.contested && !s.near {
			s.window = min(s.window, 2*firstWindow)
		}
		// None of the delay was the stream's own. Where round trips are this slow, there is no time to wait for hasRoom's measurement.
		if took > Patience {
			s.quickest = took
		}
	}
	target := targetQueue
	if s.contested {
		target = contestedQueue
	}
	if s.quickest == 0 || took < s.quickest {
		s.quickest = took
	}
	switch queue := took - s.quickest; {
	case s.near:
	case queue < target:
		s.window = min(s.window+int(time.Duration(a.bytes)*(target-queue)/target), mostWindow)
	default:
		fits := int(time.Duration(a.ahead) * (s.quickest + target) / took)
		// One late answer may have lost a packet or met a busy processor, so it takes back only a share of its own bytes.
		s.window = max(min(s.window, fits), s.window-a.bytes/4, leastWindow)
	}
}
