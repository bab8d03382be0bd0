package replica

import (
	"cmp"
	"maps"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/trust"
)

// A Rate is a token bucket: Burst at once, and PerSecond after that.
type Rate struct {
	PerSecond float64
	Burst     int
}

// Limits are the rates at the door. What is over them is pushed back, and its
// sender tries again. A zero Rate has its default.
type Limits struct {
	// Rotations is for each machine. The default is 128, then one in 10 s.
	Rotations Rate
	// Vouches is the machines that each signer admits or vouches for again, and
	// the tokens and permits that it records, since servers keep those in memory too.
	// The default is 50,000, then 2,000 a second.
	Vouches Rate
	// Revocations is each signer's revoking and withdrawing updates, of any
	// size. The default is 5,000, then 100 a second.
	Revocations Rate
	// Strangers is the requests of all who are neither signer nor replica,
	// together. The default is 20,000, then 8,000 a second.
	Strangers Rate
}

// limiter keeps the buckets. Times are the node's uptime.
type limiter struct {
	Limits
	strangers *rate.Limiter
	authors   map[author]*rate.Limiter
}

// An author is one sequence or the hoard of one signer, one machine, or one address.
type author struct {
	laneID
	machine trust.Target
	address netip.Addr
	hoard   bool
}

func newLimiter(l Limits) *limiter {
	l.Rotations = cmp.Or(l.Rotations, Rate{0.1, 128})
	l.Vouches = cmp.Or(l.Vouches, Rate{2000, 50_000})
	l.Revocations = cmp.Or(l.Revocations, Rate{100, 5000})
	l.Strangers = cmp.Or(l.Strangers, Rate{8000, 20_000})
	return &limiter{l, l.Strangers.bucket(), map[author]*rate.Limiter{}}
}

func (r Rate) bucket() *rate.Limiter { return rate.NewLimiter(rate.Limit(r.PerSecond), r.Burst) }

func instant(uptime time.Duration) time.Time { return time.Unix(0, 0).Add(uptime) }

// allowStranger charges a request of some size to the strangers' bucket. While
// that is empty each address has a thousandth of it to itself, so that one
// flood cannot stop every join and rotation.
func (l *limiter) allowStranger(now time.Duration, from netip.Addr, bytes int) bool {
	cost := min(1+bytes>>12, l.Strangers.Burst)
	if l.strangers.AllowN(instant(now), cost) {
		return true
	}
	who := author{address: from}
	if l.authors[who] == nil {
		l.authors[who] = Rate{l.Strangers.PerSecond / 1000, l.Strangers.Burst / 1000}.bucket()
	}
	return l.authors[who].AllowN(instant(now), cost)
}

// allowAuthor charges an update, whose signature must be good, to its author.
// Departures, holds, restored credentials and all that takes approvals or votes limit themselves.
func (l *limiter) allowAuthor(now time.Duration, u *trust.Update) bool {
	who, limit, cost := author{laneID: laneOf(u)}, l.Revocations, 1
	switch {
	case u.Kind == trust.KindLeave, u.Kind == trust.KindHold, u.Kind == trust.KindRestore, u.Kind == trust.KindReclaim, who.class == classApproved, who.class == classChange:
		return true
	case u.Kind == trust.KindRotate:
		who.machine, limit = u.Machine, l.Rotations
	case who.class == classVouch:
		limit, cost = l.Vouches, min(max(vouchCost(u), 1), l.Vouches.Burst)
	}
	if l.authors[who] == nil {
		l.authors[who] = limit.bucket()
	}
	return l.authors[who].AllowN(instant(now), cost)
}

// vouchCost counts the things that an update makes servers keep. A record is one item, however many it lists.
func vouchCost(u *trust.Update) int {
	switch record := u.Record.(type) {
	case *trust.TokenBatch:
		return len(record.Tokens)
	case *trust.Permit:
		return len(record.Depots)
	}
	return u.Items()
}

// forgetFull drops the buckets that are as good as new.
func (l *limiter) forgetFull(now time.Duration) {
	maps.DeleteFunc(l.authors, func(_ author, bucket *rate.Limiter) bool {
		return bucket.TokensAt(instant(now)) >= float64(bucket.Burst())
	})
}
