package agent_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

func TestOnlyTheLossOfItsOwnAddressClosesALink(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, after, replaced bool }{
		"kept":                       {true, true, false},
		"never on an interface":      {false, false, false},
		"lost beside the listed one": {true, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWAN(t, 60, 0)
			leeds := w.depot("leeds", 3, nil)
			leaf, has, dials := leeds[2].m, c.before, 0
			leaf.config.HostHas = func(netip.Addr) bool { return has }
			leaf.config.Usable = func(ip netip.Addr, _ []trust.Coordinator) netip.Addr { return ip }
			leaf.node.Restart()
			w.world.Run(time.Minute)
			leeds[0].m.node.Sheds = func() bool { dials++; return false }
			has = c.after
			w.world.Run(20 * time.Second)
			if dials > 1 || (dials == 1) != c.replaced {
				t.Fatalf("it dialled its parent %d times", dials)
			}
		})
	}
}
