package monitor

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/wire"
)

// StaleAfter is how old a node's last head or beacon may get before it
// calls itself stale. One or the other is due about every 10 s.
const StaleAfter = 30 * time.Second

const (
	// lagLeeway is how old news may be when it comes, and count as new: a batch or a resting machine's beacon has waited that long.
	lagLeeway = 10 * time.Second
	// The uptime may run fast by one part in drift, against the servers' clocks.
	drift = 1000
	// A lag that has not grown for steppedAfter, and that the wall clock does not confirm, comes from a step of the servers' clocks.
	steppedAfter = 5 * time.Minute
)

// dateLeeway is how far a block's date may be from the signers' time and still be believed.
const dateLeeway = time.Minute

// Freshness knows when the signers were last heard from.
//
// A source may pass on true heads more slowly than they are made. So each counts from when it was made, and not from when it came.
// That needs no wall clock: the lag grows whenever more uptime has passed between two heads or beacons than their dates say.
type Freshness struct {
	table *neighbour.Table
	// freshAt is the uptime of the last sign that the signers are at our head.
	freshAt time.Duration
	// The last head or beacon had date, came at heardAt, and was then older by lag than the quickest before it.
	date         uint64
	heardAt, lag time.Duration
	// The lag has stayed about steadyLag since steadyAt. clockAgreed says that the wall clock was right when news last came in time.
	steadyAt, steadyLag time.Duration
	clockAgreed         bool
	beacon              *trust.Beacon
	skew                time.Duration
	// attestedStart is the time at an uptime of zero, going by the latest beacon.
	attestedStart time.Time
	// resting says that heads and beacons come only when the node asks for them, and so come late.
	resting bool
}

// NewFreshness counts a node's start as a sign of the signers.
func NewFreshness(table *neighbour.Table) *Freshness {
	return &Freshness{table: table, freshAt: table.Env.Uptime()}
}

// Refresh follows each new head.
func (f *Freshness) Refresh() {
	f.beacon = nil
	f.hear(f.table.State().Header.Time)
}

func (f *Freshness) hear(date uint64) {
	now := f.table.Env.Uptime()
	if waited := now - f.heardAt; date >= f.date { // a clock that was set back says nothing of the time between
		between := time.UnixMilli(int64(date)).Sub(time.UnixMilli(int64(f.date)))
		f.lag = max(0, f.lag+waited-waited/drift-between)
	}
	switch f.date, f.heardAt = date, now; {
	case f.lag <= lagLeeway:
		f.steadyAt, f.steadyLag, f.clockAgreed = now, 0, !f.Dated()
	case f.lag > f.steadyLag+lagLeeway:
		f.steadyAt, f.steadyLag = now, f.lag
	case now-f.steadyAt > steppedAfter && (!f.clockAgreed || !f.Dated()):
		f.lag = 0
	}
	f.freshAt = now - max(0, f.lag-lagLeeway)
}

// Age returns the time since the last new head or beacon was due here, or since the start.
func (f *Freshness) Age() time.Duration { return f.table.Env.Uptime() - f.freshAt }

// Heard reports whether a head or a beacon has come since the start.
func (f *Freshness) Heard() bool { return f.date > 0 }

// Stale reports whether the node may be missing newer heads.
func (f *Freshness) Stale() bool { return f.Age() > StaleAfter }

// Overdue reports whether a head or a beacon should have come by now.
func (f *Freshness) Overdue() bool { return f.Stale() || f.Age() > StaleAfter/2 && !f.resting }

// SetResting says whether the node is a mobile machine that asks for those only now and then.
func (f *Freshness) SetResting(resting bool) { f.resting = resting }

// Resting returns what SetResting last said.
func (f *Freshness) Resting() bool { return f.resting }

// Dated reports whether the last of those is far from the present by this node's clock. That is a reason to ask others, and no more.
// It is the only sign of a source that was as late when the node started or woke as it is now.
func (f *Freshness) Dated() bool {
	made, limit := f.table.State().Header.Time, StaleAfter/2
	if f.beacon != nil {
		made = f.beacon.Time
	}
	if f.resting {
		limit += StaleAfter
	}
	return f.table.Env.Now().Sub(time.UnixMilli(int64(made))).Abs() > limit
}

// Skew returns how far this node's clock was ahead of the network's when it
// last got a new block or beacon as it was made. It is only for reports.
func (f *Freshness) Skew() time.Duration { return f.skew }

// Attested returns a time that a quorum's clocks have reached: the latest beacon's, plus the
// uptime since. It is zero until a beacon has come. A block's date is only one replica's word.
func (f *Freshness) Attested() time.Time {
	if f.attestedStart.IsZero() {
		return time.Time{}
	}
	return f.attestedStart.Add(f.table.Env.Uptime())
}

// NoteClock takes the date of something that has just been made.
func (f *Freshness) NoteClock(unixMilli uint64) {
	date := time.UnixMilli(int64(unixMilli))
	if f.resting && (f.table.Env.Now().Sub(date)-f.skew).Abs() < StaleAfter {
		return
	}
	if attested := f.Attested(); attested.IsZero() || date.Sub(attested).Abs() <= dateLeeway {
		f.skew = f.table.Env.Now().Sub(date)
	}
}

// OfferBeacon verifies a beacon and passes it on. One for another head, or no
// newer than the last, is passed over.
func (f *Freshness) OfferBeacon(b trust.Beacon) error { return f.TakeBeacon(nil, &b) }

// TakeBeacon is OfferBeacon for a beacon that a peer has sent.
func (f *Freshness) TakeBeacon(from *neighbour.Peer, b *trust.Beacon) error {
	state := f.table.State()
	if b.Head != state.Head() || f.beacon != nil && b.Time <= f.beacon.Time {
		return nil
	}
	if err := state.Authority().CheckQuorum(f.table.Verifier, b.Statement(state.Network), b.Votes); err != nil {
		return err
	}
	f.beacon = b
	f.hear(b.Time)
	f.attestedStart = time.UnixMilli(int64(b.Time)).Add(-f.table.Env.Uptime())
	f.NoteClock(b.Time)
	frame := wire.Encode(&wire.Fresh{Beacon: *b})
	for _, p := range f.table.Peers() {
		if p != from && p.Follower != 0 && !p.Resting {
			f.table.Send(p, frame)
		}
	}
	return nil
}

// SendBeacon gives a newcomer our beacon while that is recent.
func (f *Freshness) SendBeacon(p *neighbour.Peer) {
	if f.beacon != nil && f.Age() < StaleAfter/2 {
		f.table.Send(p, wire.Encode(&wire.Fresh{Beacon: *f.beacon}))
	}
}
