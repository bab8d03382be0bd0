package monitor

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/wire"
)

// StaleAfter is how long a node goes without a new head or beacon before it
// calls itself stale. One or the other is due about every 10 s.
const StaleAfter = 30 * time.Second

// dateLeeway is how far a block's date may be from the signers' time and still be believed.
const dateLeeway = time.Minute

// Freshness knows when the signers were last heard from.
type Freshness struct {
	table *neighbour.Table
	// freshAt is the uptime of the last sign that the signers are at our head.
	freshAt time.Duration
	beacon  *trust.Beacon
	skew    time.Duration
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
func (f *Freshness) Refresh() { f.freshAt, f.beacon = f.table.Env.Uptime(), nil }

// Age returns the time since the last new head or beacon, or since the start.
func (f *Freshness) Age() time.Duration { return f.table.Env.Uptime() - f.freshAt }

// Stale reports whether the node may be missing newer heads.
func (f *Freshness) Stale() bool { return f.Age() > StaleAfter }

// Overdue reports whether a head or a beacon should have come by now.
func (f *Freshness) Overdue() bool { return f.Stale() || f.Age() > StaleAfter/2 && !f.resting }

// SetResting says whether the node is a mobile machine that asks for those only now and then.
func (f *Freshness) SetResting(resting bool) { f.resting = resting }

// Resting returns what SetResting last said.
func (f *Freshness) Resting() bool { return f.resting }

// Dated reports whether the last of those is far from the present by this node's clock, as it is if a source drips old heads.
func (f *Freshness) Dated() bool {
	made := f.table.State().Header.Time
	if f.beacon != nil {
		made = f.beacon.Time
	}
	return f.table.Env.Now().Sub(time.UnixMilli(int64(made))).Abs() > StaleAfter/2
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
	f.beacon, f.freshAt = b, f.table.Env.Uptime()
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
