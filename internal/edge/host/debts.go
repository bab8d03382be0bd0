package host

import (
	"cmp"
	"slices"

	"meshlock/internal/protocol/wire"
)

// A debt is the memory that a link's unsent frames hold.
type debt struct {
	address   int64 // counted against its address: the answers to an accepted link
	strangers int64 // counted against all strangers together
}

func (d debt) plus(other debt) debt {
	return debt{d.address + other.address, d.strangers + other.strangers}
}

// borrowLocked charges for a frame. A large one that goes to many links is held once, and counts once.
func (l *link) borrowLocked(frame wire.Frame, answer bool) (d debt) {
	h, cost := l.host, int64(len(frame)+frameOverhead)
	if answer {
		d.address = cost
		l.unpaid.address += cost
		l.owed.Add(cost)
	}
	if !l.stranger() || !answer && len(frame) <= recordSize {
		return d
	}
	if len(frame) > recordSize {
		if h.lent[&frame[0]] {
			return d
		} else if h.lent == nil {
			h.lent = map[*byte]bool{}
		}
		h.lent[&frame[0]] = true
	}
	if l.unpaid.strangers == 0 {
		l.owingSince.Store(int64(h.Uptime()))
	}
	d.strangers = cost
	l.unpaid.strangers += cost
	h.owed.Add(cost)
	return d
}

// repayLocked does nothing for a link that has ended, which repaid all.
func (l *link) repayLocked(d debt) {
	if l.cause != nil || d == (debt{}) {
		return
	}
	l.owed.Add(-d.address)
	l.host.owed.Add(-d.strangers)
	l.unpaid = debt{l.unpaid.address - d.address, l.unpaid.strangers - d.strangers}
	if l.unpaid.strangers == 0 {
		l.owingSince.Store(0)
	}
}

// collectDebts closes the strangers' links that have had something to read for longest, if they
// are owed too much. It frees an eighth more than it must, so that the search is rare.
func (h *Host) collectDebts() {
	limit := 4 * int64(h.config.Limits.Backlog)
	if h.owed.Load() <= limit {
		return
	}
	type debtor struct {
		*link
		since int64
	}
	var debtors []debtor
	h.mu.Lock()
	for l := range h.links.all {
		if since := l.owingSince.Load(); since > 0 {
			debtors = append(debtors, debtor{l, since})
		}
	}
	h.mu.Unlock()
	slices.SortFunc(debtors, func(a, b debtor) int { return cmp.Compare(a.since, b.since) })
	for _, d := range debtors {
		if h.owed.Load() <= limit-limit/8 {
			return
		}
		d.abort(ErrBacklog)
	}
}
