package gate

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
	g := New(Config{Met: []*trust.Credential{old}, Parted: func(netip.Prefix) { parted++ }})
	g.former.returned(&successor)
	if left := len(g.former.byHost) + len(g.former.bySlot); parted != 1 || left != 0 {
		t.Errorf("parted %d times, with %d left to judge", parted, left)
	}
}
