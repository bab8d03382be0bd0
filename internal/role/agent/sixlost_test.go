package agent_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/sim"
)

func TestACalleeWithoutUDPIsCalledPastSixMachinesAndTwoRelays(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"easy", "no UDP"} {
		for spared := range circuit.PerDepot {
			t.Run(fmt.Sprint(kind, " caller, relay ", spared), func(t *testing.T) {
				w := newWAN(t, 1, 6)
				nat := sim.NewNAT(netip.AddrFrom4([4]byte{192, 0, 2, 200}))
				nat.NoSockets = true
				caller, york := w.inner("leeds", kind), w.depot("york", 12, nat)
				for _, s := range york[:6] {
					s.m.node.Pause()
				}
				for rank, relay := range circuit.Ranked(&w.net.State.Sight, trust.DepotOf("york"))[:circuit.PerDepot] {
					if rank != spared {
						w.relayWith(relay.Machine.Identity).m.node.Pause()
					}
				}
				gap := w.stream(caller, york[11], 20*time.Second)
				if gap > 4*time.Second {
					t.Errorf("no reply for %v", gap)
				}
			})
		}
	}
}
