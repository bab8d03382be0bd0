package lane

import (
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Totals counts the bytes of the datagrams that members have given a relay to pass on.
type Totals struct{ Passed, OverLimit atomic.Uint64 }

// A Meter counts and limits what one machine sends through a relay, on all its circuits together. It is safe for concurrent use.
type Meter struct {
	totals *Totals
	// limiter is nil if there is no limit.
	limiter *rate.Limiter
}

// leastBurst is more than the largest batch, which passes or is dropped whole.
const leastBurst = 256 << 10

// NewMeter takes a limit in bytes a second, or zero for none.
func NewMeter(totals *Totals, limit int64) *Meter {
	m := &Meter{totals: totals}
	if limit > 0 {
		m.limiter = rate.NewLimiter(rate.Limit(limit), int(min(max(limit/4, leastBurst), math.MaxInt32)))
	}
	return m
}

// Allow reports whether a batch may pass. A nil Meter allows all.
func (m *Meter) Allow(now func() time.Time, datagrams [][]byte) bool {
	if m == nil {
		return true
	}
	bytes := 0
	for _, datagram := range datagrams {
		bytes += len(datagram)
	}
	if m.limiter != nil && !m.limiter.AllowN(now(), bytes) {
		m.totals.OverLimit.Add(uint64(bytes))
		return false
	}
	m.totals.Passed.Add(uint64(bytes))
	return true
}
