package tunnel

import (
	"net/netip"
	"time"
)

// HeardWithin reports whether a packet has come from the peer at an address in the last d.
func (t *Tunnel) HeardWithin(address netip.Addr, d time.Duration) bool {
	silence, heard := t.Silence(address)
	return heard && silence < d
}

// Silence returns the time since the last packet from the peer at an address, if it has sent any.
func (t *Tunnel) Silence(address netip.Addr) (_ time.Duration, heard bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.routes[address]
	if r == nil || !r.admitted || r.heard.IsZero() {
		return 0, false
	}
	return time.Since(r.heard), true
}
