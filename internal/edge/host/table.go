package host

import (
	"net/netip"
	"sync/atomic"
	"time"

	"meshlock/internal/core/trust"
)

// A linkTable holds a Host's links, and shares its capacity fairly.
type linkTable struct {
	all      map[*link]struct{}
	bySource map[netip.Addr]int // accepted links
	owed     map[netip.Addr]*atomic.Int64
	accepted int
	peak     int
	refused  uint64

	favourite func(trust.PublicKey) bool
	trials    int
}

func (t *linkTable) add(l *link) {
	if t.all == nil {
		t.all, t.bySource, t.owed = map[*link]struct{}{}, map[netip.Addr]int{}, map[netip.Addr]*atomic.Int64{}
	}
	t.all[l], l.listed = struct{}{}, true
	t.peak = max(t.peak, len(t.all))
	if l.accepted {
		t.accepted++
		t.bySource[l.source]++
		if t.owed[l.source] == nil {
			t.owed[l.source] = new(atomic.Int64)
		}
		l.owed = t.owed[l.source]
	}
}

func (t *linkTable) has(l *link) bool {
	return l.listed
}

func (t *linkTable) remove(l *link) {
	if !t.has(l) {
		return
	}
	delete(t.all, l)
	l.listed = false
	t.endTrial(l)
	if l.accepted {
		t.accepted--
		if t.bySource[l.source]--; t.bySource[l.source] == 0 {
			delete(t.bySource, l.source)
			delete(t.owed, l.source)
		}
	}
}

func (t *linkTable) list() []*link {
	links := make([]*link, 0, len(t.all))
	for l := range t.all {
		links = append(links, l)
	}
	return links
}

// admit adds an accepted link. At the limit it returns the link to close,
// which may be the newcomer.
func (t *linkTable) admit(l *link, limit int, now time.Duration) (victim *link) {
	if t.accepted >= limit {
		t.refused++
		if victim = t.victimFor(l, now); victim == l && t.tryOut(l, limit) {
			return nil
		} else if victim == l {
			return l
		}
		t.remove(victim)
	}
	t.add(l)
	return victim
}

// victimFor samples the links for the most expendable one: from the address
// that holds the most, and then the longest silent. That one gives way if its
// address holds more than its share, or if it has been silent for a minute.
func (t *linkTable) victimFor(newcomer *link, now time.Duration) *link {
	var worst *link
	crowd, samples := 0, 32
	for l := range t.all {
		if !l.accepted || l.favoured {
			continue
		}
		if n := t.bySource[l.source]; n > crowd || n == crowd && l.heard.Load() < worst.heard.Load() {
			worst, crowd = l, n
		}
		if samples--; samples == 0 {
			break
		}
	}
	if worst != nil && (crowd > t.bySource[newcomer.source]+1 || now-time.Duration(worst.heard.Load()) > time.Minute) {
		return worst
	}
	return newcomer
}
