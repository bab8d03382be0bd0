package tunnel

import (
	"net/netip"
	"time"
)

// RoundTripTo returns the figure by which a peer's silence is judged.
func (t *Tunnel) RoundTripTo(peer netip.Addr) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.routes[peer].roundTrip
}
