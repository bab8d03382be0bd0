package host

import (
	"net/netip"

	"meshlock/internal/core/trust"
)

// A link's key is known only after its handshake. So a full Host that has
// favourites lets a few more links that far, and keeps only theirs.
const (
	maxTrials = 512
	// maxTrialCrowd keeps an address that already holds many links off the trials.
	maxTrialCrowd = 64
)

// Favour keeps room for the links of some keys, however many others there are.
// The function may be called from any goroutine.
func (h *Host) Favour(favourite func(trust.PublicKey) bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.links.favourite = favourite
}

// tryOut adds a link beyond the limit, if there is a trial free.
func (t *linkTable) tryOut(l *link, limit int) bool {
	if t.favourite == nil || t.trials > min(limit/20, maxTrials) || t.bySource[l.source] >= maxTrialCrowd {
		return false
	}
	t.trials++
	l.onTrial = true
	t.add(l)
	return true
}

func (t *linkTable) endTrial(l *link) {
	if l.onTrial {
		t.trials--
		l.onTrial = false
	}
}

// mayStay judges a link whose key is now known.
func (h *Host) mayStay(l *link, peer trust.PublicKey) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if l.favoured = h.links.favourite != nil && h.links.favourite(peer); l.favoured {
		h.links.endTrial(l)
		h.lobby.claimed.remove(netip.AddrPortFrom(l.source, 0))
	}
	return !l.onTrial
}
