package remote

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"meshlock/internal/lab/record"
)

// A Clock tells the conductor's time in any process. It rests on the
// monotonic clock, so setting a host's date does not move it.
type Clock struct {
	born  time.Time
	shift atomic.Int64
}

// NewClock returns a clock that starts at the host's date.
func NewClock() *Clock { return &Clock{born: time.Now()} }

// Now is the present.
func (c *Clock) Now() record.Time { return c.At(time.Now()) }

// At converts a reading of this process's own clock.
func (c *Clock) At(t time.Time) record.Time {
	return record.At(c.born.Add(t.Sub(c.born) + time.Duration(c.shift.Load())))
}

// Since is the time that has passed since t.
func (c *Clock) Since(t record.Time) time.Duration {
	return time.Duration(c.Now()-t) * time.Microsecond
}

// SleepUntil waits for the clock to read t. It reports false if ctx ended first.
func (c *Clock) SleepUntil(ctx context.Context, t record.Time) bool { return Sleep(ctx, -c.Since(t)) }

// Sleep waits for d. It reports false if ctx ended first.
func Sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

const (
	readClock  = Order[None, record.Time]("Lab.ReadClock")
	shiftClock = Order[time.Duration, None]("Lab.ShiftClock")
)

func (c *common) ReadClock(_ None, now *record.Time) error {
	*now = c.Clock.Now()
	return nil
}

func (c *common) ShiftClock(d time.Duration, _ *None) error {
	c.Clock.shift.Add(int64(d))
	return nil
}

// An Offset says how far a peer's clock is ahead, give or take Error.
type Offset struct{ Ahead, Error time.Duration }

// Offset compares the peer's clock with ours. Every round trip bounds the
// difference from both sides, and the answer is the middle of the tightest bounds.
func (p *Peer) Offset(ctx context.Context, ours *Clock) (Offset, error) {
	const roundTrips = 16
	low, high := record.Time(math.MinInt64), record.Time(math.MaxInt64)
	for range roundTrips {
		sent := ours.Now()
		theirs, err := readClock.Call(ctx, p, None{})
		if err != nil {
			return Offset{}, err
		}
		low, high = max(low, theirs-ours.Now()), min(high, theirs-sent)
	}
	const half = time.Microsecond / 2
	return Offset{Ahead: time.Duration(low+high) * half, Error: time.Duration(high-low).Abs() * half}, nil
}

// ShiftClock moves the peer's clock by d.
func (p *Peer) ShiftClock(ctx context.Context, d time.Duration) error {
	return shiftClock.Do(ctx, p, d)
}
