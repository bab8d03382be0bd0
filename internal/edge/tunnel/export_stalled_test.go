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

// LongestSilence caps PatienceWith.
const LongestSilence = longestSilence

// PatienceWith returns how long a peer may be silent.
func (t *Tunnel) PatienceWith(peer netip.Addr) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, silence := t.routes[peer].patience(time.Now())
	return silence
}

// LastProbeOf returns when a peer was last pinged for its silence.
func (t *Tunnel) LastProbeOf(peer netip.Addr) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.routes[peer].probed
}
