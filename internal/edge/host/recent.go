package host

import (
	"net/netip"
	"time"
)

// A recent set keeps an address for at least a span, and forgets it within three.
type recent struct {
	newer, older map[netip.Addr]bool
	since        time.Duration // when newer began
}

func (r *recent) age(now, span time.Duration) {
	if now-r.since > 2*span {
		*r = recent{since: now}
	} else if now-r.since > span {
		*r = recent{older: r.newer, since: now}
	}
}

func (r *recent) add(source netip.Addr, now, span time.Duration) {
	if r.age(now, span); r.newer == nil {
		r.newer = map[netip.Addr]bool{}
	}
	r.newer[source] = true
}

func (r *recent) has(source netip.Addr, now, span time.Duration) bool {
	r.age(now, span)
	return r.newer[source] || r.older[source]
}
