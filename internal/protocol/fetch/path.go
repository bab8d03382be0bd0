package fetch

import "time"

const (
	leastWindow, mostWindow = 2 * leastPiece, 1 << 20
	// A line of 0.2 Mbit/s carries firstWindow in a quarter of a second.
	firstWindow = 6 << 10
	// Answers that are less than leastGap apart came in one bunch. Gaps can mislead in other ways too, so they open the window only to gapWindow.
	leastGap, gapWindow = 500 * time.Microsecond, 32 << 10
	smallShare          = 4
)

// A path estimates the round trip and the rate from one source across the uplink, and derives a window from them, as BBR does.
//
// A router serves its packets in order, so a denial waits behind whatever a download has put in the router's queue. The window
// is therefore what the path carries in its round trip and targetQueue more. Each answer bounds both figures: the round trip is
// no longer than the answer took, and the rate is no lower than the bytes that came meanwhile show. So the estimates are the best
// of recent answers, and a lost packet or a burst of other traffic changes neither.
//
// They cover the last two periods. Each period begins with a request that has none of the stream's own ahead of it. A path that
// has become longer, or a queue that other traffic keeps, then counts as round trip: yielding to it would only starve the download.
//
// A download that has a small share of a full line is slow to learn its rate that way, and the late heads fill the line further.
// So the stream of a small object also goes by the line's capacity, which the shortest gap between two answers shows.
type path struct {
	current, previous period
	// answeredAt is when the last answer came, or 0.
	answeredAt time.Duration
	small      bool
	capacity   float64
}

// A period has the best figures of the answers from one time on. Its rate is in bytes a second.
type period struct {
	began, roundTrip time.Duration
	rate             float64
}

// due reports whether the next period should begin. That leaves the path idle for a round trip.
func (p *path) due(now time.Duration) bool {
	return p.answeredAt > 0 && now-p.current.began >= max(Patience, 16*p.roundTrip())
}

// measure takes the time in which an answer of some size came. Ahead is the bytes that were under way when it was asked for, with its own.
func (p *path) measure(now, took time.Duration, size, ahead int) {
	sample := period{now, took, float64(ahead) / took.Seconds()}
	switch {
	case p.answeredAt == 0:
		p.current, p.previous = sample, sample
	case size == ahead && p.due(now):
		p.current, p.previous = sample, p.current
	default:
		p.current.roundTrip, p.current.rate = min(p.current.roundTrip, took), max(p.current.rate, sample.rate)
	}
	if gap := now - p.answeredAt; p.small && p.answeredAt > 0 && gap >= leastGap {
		p.capacity = max(p.capacity, float64(size)/gap.Seconds())
	}
	p.answeredAt = now
}

func (p *path) roundTrip() time.Duration { return min(p.current.roundTrip, p.previous.roundTrip) }

func (p *path) window() int {
	if p.answeredAt == 0 {
		return firstWindow
	}
	rate := max(p.current.rate, p.previous.rate)
	window := windowFor(rate, p.roundTrip())
	// Jitter shortens gaps too, so they count only for a slow stream that seems to have a small share.
	if p.capacity > smallShare*rate && rate < gapWindow {
		return max(window, min(windowFor(p.capacity, p.roundTrip()), gapWindow))
	}
	return window
}

// windowFor allows a long path a longer queue, so that any window grows by half in each round trip until the line is full.
func windowFor(rate float64, roundTrip time.Duration) int {
	span := roundTrip + max(targetQueue, roundTrip/2)
	return int(min(max(rate*span.Seconds(), leastWindow), mostWindow))
}
