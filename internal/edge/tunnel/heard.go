package tunnel

import (
	"net/netip"
	"time"
)

// HeardWithin reports whether a packet has come from the peer at an address in the last d.
func (t *Tunnel) HeardWithin(address netip.Addr, d time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.routes[address]
	return r != nil && r.admitted && !r.heard.IsZero() && time.Since(r.heard) < d
}
