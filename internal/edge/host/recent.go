package host

import (
	"net/netip"
	"time"
)

// A recent set keeps an address for at least a span, and forgets it within three.
type recent struct {
	newer, older map[netip.AddrPort]bool
	since        time.Duration // when newer began
}

func (r *recent) age(now, span time.Duration) {
	if now-r.since > 2*span {
		*r = recent{since: now}
	} else if now-r.since > span {
		*r = recent{older: r.newer, since: now}
	}
}

func (r *recent) add(address netip.AddrPort, now, span time.Duration) {
	if r.age(now, span); r.newer == nil {
		r.newer = map[netip.AddrPort]bool{}
	}
	r.newer[address] = true
}

func (r *recent) has(address netip.AddrPort, now, span time.Duration) bool {
	r.age(now, span)
	return r.newer[address] || r.older[address]
}

func (r *recent) remove(address netip.AddrPort) {
	delete(r.newer, address)
	delete(r.older, address)
}
