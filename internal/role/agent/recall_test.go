package agent

import (
	"net/netip"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// A machine that has just joined again lets peers in before it has reviewed any.
func TestAnEarlierRunsPeerIsPartedFromBeforeItsHeirIsLetInAndNotLater(t *testing.T) {
	net := trusttest.New(1, 4)
	machines := net.Enrol(0, "north", 2)
	old, successor := net.Credential(machines[0]), *net.Credential(machines[1])
	successor.Slot = old.Slot
	parted := 0
	s := peerSet{observer: &Observer{Met: []*trust.Credential{old}, Parted: func(netip.Prefix) { parted++ }}}
	if s.returned(&successor); parted != 1 || len(s.observer.Met)+len(s.former) != 0 {
		t.Errorf("parted %d times, with %d and %d left to judge", parted, len(s.observer.Met), len(s.former))
	}
}
