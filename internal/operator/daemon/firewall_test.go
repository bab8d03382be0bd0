package daemon

import (
	"net/netip"
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel/kernel"
)

// It tries every roster of four slots, in which the host has the second, with every set of peers that are turned away.
func TestAHostIsDeafOnlyIfItTurnsAwayEveryOtherMachine(t *testing.T) {
	const slots, own = 4, 1
	for listed := range 1 << slots {
		for turnedAway := range 1 << slots {
			draft, peers := roster.Roster{}.Edit(), kernel.Peers{}
			for slot := range uint32(slots) {
				if listed>>slot&1 == 1 {
					draft.Set(slot, roster.Entry{Fingerprint: [16]byte{1}, Depot: 1, Address: netip.MustParseAddrPort("10.0.0.1:7411")})
				}
				if turnedAway>>slot&1 == 1 {
					peers[trust.MeshAddress(slot)] = true
				}
			}
			others := listed &^ (1 << own)
			if got := isEveryPeer(peers, own, draft.Finish()); got != (others != 0 && others&^turnedAway == 0) {
				t.Errorf("with %04b in the roster and %04b turned away it is deaf: %t", listed, turnedAway, got)
			}
		}
	}
}
