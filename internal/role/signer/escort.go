package signer

import (
	"net/netip"
	"time"

	"meshlock/internal/protocol/relay"
)

const (
	// escortDelay lets a newcomer get its roster from its own depot first.
	escortDelay = time.Second
	// maxEscorts is low, because in a burst each may send a roster over a full uplink.
	maxEscorts = 4
)

// escort visits a machine that has just been told of its admission. It knows no
// address but the replicas' until it has a roster, and they may withhold that.
// One that is left out in a burst asks again, and is escorted then.
func (s *Signer) escort(newcomer netip.AddrPort) {
	if s.escorts[newcomer] || len(s.escorts) >= maxEscorts {
		return
	}
	s.escorts[newcomer] = true
	s.env.After(escortDelay, func() {
		relay.VisitAt(s.env, s.feed, newcomer, func() { delete(s.escorts, newcomer) })
	})
}
