package feed

import "time"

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
	// Since then it has sent own slices, and the rest have sent others across the line.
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

// WantsRelief reports whether the line has been held for long enough to try another source.
// Only the heads of a depot doubt its word so soon, or a slow line would carry a copy for each machine.
func (pl *puller) WantsRelief() bool {
	now := pl.env.Uptime()
	return !pl.isServer() && (pl.supply().downloading || pl.rank == 0 && pl.busyAt > 0 && now-pl.busyAt < longestStall) &&
		pl.relief.from == nil && now >= pl.relief.dueAt(pl.State().Height())
}

// relieve ends a relief that has done its work or is of no use, and begins one that is due.
func (pl *puller) relieve() {
	r, now, own := &pl.relief, pl.env.Uptime(), pl.State().Height()
	if p := r.from; p != nil {
		if own >= min(r.upTo, p.height) || pl.byLink[p.link] != p || p.failures > r.failures+1 || now-r.began >= reliefLimit {
			*r = relief{due: now + downloadLimit}
		} else if until := pl.futileUntil(); until > now {
			*r = relief{due: until, full: pl.usual > 0 && pl.queued(p.path), over: own}
		}
	} else if pl.WantsRelief() {
		if p := pl.nextRelief(); p != nil {
			*r, p.relievedAt = relief{from: p, upTo: p.height, began: now, failures: p.failures}, now
		}
	}
	if p := r.from; p != nil && !p.asked && now >= p.restUntil {
		pl.askForMore(p)
	}
}

// futileUntil returns when to try again, if the line seems to be what is slow. The second source is then no quicker than the first.
// Or, beside a download of which this machine has only word, it would need longer than that has had so far. On an idle line that is soon untrue.
func (pl *puller) futileUntil() time.Duration {
	r, p, now := &pl.relief, pl.relief.from, pl.env.Uptime()
	switch took := now - r.began; {
	case r.own == 0 || took < reliefTrial+reliefTrips*p.path:
	case r.others == 0:
		return pl.busySince + min(took*time.Duration(p.Missing())/time.Duration(r.own), now-pl.busySince+reliefLimit)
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
		case p.height <= pl.State().Height() || !pl.crosses(p) || p.asked && !p.paused || pl.env.Uptime() < p.restUntil:
		case !pl.preferred(p) && !member:
		case next == nil, pl.preferred(p) && !pl.preferred(next), pl.preferred(p) == pl.preferred(next) && p.relievedAt < next.relievedAt:
			next = p
		}
	}
	return next
}

func (r *relief) dueAt(height uint64) time.Duration {
	if r.full && r.over == height {
		return r.due + longestDownload/2
	}
	return r.due
}

func (r *relief) count(from *peer, slices int) {
	if from == r.from {
		r.own += slices
	} else {
		r.others += slices
	}
}
