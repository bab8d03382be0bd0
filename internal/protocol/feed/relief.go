package feed

import (
	"time"

	"meshlock/internal/protocol/node"
)

// A source that is slow looks like a line that is, and word of a download may be false. Only a second source can tell. So whatever
// has held the line for downloadLimit, one more source is then asked beside it, and nothing makes that one wait.

const (
	// A relief shows its pace in reliefTrial, beside the reliefTrips in which its parts grow.
	reliefTrial, reliefTrips = 1500 * time.Millisecond, 4
	// One that is not reliefGain times as quick as this machine's other downloads only shares their line.
	reliefGain = 2
	// One that is still under way after reliefLimit has had what was left of P2's minute.
	reliefLimit = 2 * downloadLimit
)

// A relief is that second source.
type relief struct {
	// from is nil between two. It was to bring the head upTo.
	from *peer
	upTo uint64
	// began is when it did, and due the earliest time for the next.
	began, due time.Duration
	// failures is how many it then had. It may have one more, since a source turns away a pull that has crossed its word.
	failures int
	// full says that the last was futile and stood in a queue, when the head was at over. Another would only slow the line.
	full bool
	over uint64
	// skips says that it jumps over blocks, which is a fraction of their bytes. It does if the head has stood still.
	skips bool
	// Since then it has sent own slices, and the rest others.
	own, others int
}

// noteSupply follows each sign that a download has the line. They are at most longestStall apart while that lasts.
func (pl *puller) noteSupply() {
	now := pl.env.Uptime()
	if pl.busyAt == 0 || now-pl.busyAt > longestStall {
		pl.busySince, pl.relief.due, pl.relief.full = now, now+downloadLimit, false
	}
	pl.busyAt = now
}

// WantsRelief reports whether the line has been held for long enough to try other sources.
// Only the heads of a depot doubt its word so soon, or a slow line would carry a copy for each machine.
func (pl *puller) WantsRelief() bool {
	now := pl.env.Uptime()
	return !pl.isServer() && (pl.supply().downloading || pl.rank == 0 && pl.busyAt > 0 && now-pl.busyAt < longestStall) &&
		now-pl.busySince >= downloadLimit
}

// ForRelief marks a link that has been dialled for that. If the line has room it is tried next, however the last has gone.
func (st *station) ForRelief(link node.Link) { st.peer(link).untried = true }

// relieve ends a relief that has done its work or is of no use, and begins one that is due.
func (pl *puller) relieve() {
	r, now, own := &pl.relief, pl.env.Uptime(), pl.State().Height()
	if p := r.from; p != nil {
		left, known := pl.reliefLeft()
		if own >= min(r.upTo, p.Height) || pl.byLink[p.Link] != p || p.failures > r.failures+1 || now-r.began >= reliefLimit {
			*r = relief{due: now + downloadLimit}
		} else if until := pl.futileUntil(left); known && until > now {
			*r = relief{due: until, full: pl.usual > 0 && pl.queued(p.path), over: own}
		} else if next := pl.nextRelief(); known && left > downloadLimit && next != nil && pl.promises(next) {
			*r = relief{}
		}
	}
	if r.from == nil && pl.WantsRelief() {
		if p := pl.nextRelief(); p != nil && (pl.promises(p) || now >= r.dueAt(own)) {
			skips := !far(own, p.Height) && pl.freshness.Age() >= longestStall
			*r, p.relievedAt, p.untried = relief{from: p, upTo: p.Height, began: now, failures: p.failures, skips: skips}, now, false
			if p.unreadable = p.unreadable || r.skips; r.skips && p.asked && p.jump == nil {
				pl.step(p)
			}
		}
	}
	if p := r.from; p != nil && !p.asked && now >= p.restUntil {
		pl.askForMore(p)
	}
}

// reliefLeft returns how long the relief's answer will take at its pace, once it has shown that.
func (pl *puller) reliefLeft() (left time.Duration, known bool) {
	r := &pl.relief
	took := pl.env.Uptime() - r.began
	return took * time.Duration(r.from.Missing()) / time.Duration(max(r.own, 1)), r.own > 0 && took >= reliefTrial+reliefTrips*r.from.path
}

// futileUntil returns when to try again, if the line seems to be what is slow. The second source is then no quicker than the first.
// Or, beside a download of which this machine has only word, it would need longer than that has had so far. On an idle line that is soon untrue.
func (pl *puller) futileUntil(left time.Duration) time.Duration {
	switch r, now := &pl.relief, pl.env.Uptime(); {
	case r.skips: // a jump is a fraction of the bytes that it competes with, so it ends first even on a shared line
	case r.others == 0:
		return pl.busySince + min(left, now-pl.busySince+reliefLimit)
	case r.own < reliefGain*r.others:
		return now + min(now-pl.busySince, reliefLimit)
	}
	return 0
}

// nextRelief takes the sources that have more, and are not sending, in turn. Those that have dialled this node come last.
func (pl *puller) nextRelief() (next *peer) {
	for _, p := range pl.peers {
		_, member := pl.mate(p)
		switch {
		case p.Height <= pl.State().Height() || !pl.crosses(p) || p.asked && !p.paused || pl.env.Uptime() < p.restUntil:
		case !pl.preferred(p) && !member:
		case next == nil || pl.relievesBefore(p, next):
			next = p
		}
	}
	return next
}

// promises reports whether a link has been dialled for a relief, and its handshake has shown that the line has room.
func (st *station) promises(p *peer) bool {
	return p.untried && p.Link.RoundTrip() < st.usual+longQueue/2
}

func (pl *puller) relievesBefore(p, other *peer) bool {
	switch {
	case pl.promises(p) != pl.promises(other):
		return pl.promises(p)
	case pl.preferred(p) != pl.preferred(other):
		return pl.preferred(p)
	}
	return p.relievedAt < other.relievedAt
}

func (r *relief) dueAt(height uint64) time.Duration {
	if r.full && r.over == height {
		return r.due + longestDownload/2
	}
	return r.due
}

func (r *relief) count(from *peer, got int) {
	if from == r.from {
		r.own += got
	} else if from.turn || from.relievedAt == 0 { // an earlier relief is only ending its part
		r.others += got
	}
}
