package agent_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/sim"
)

// A relay that has had no datagram from a depot rings once more, in case it has no UDP.
func TestACalleeThatSaysTwiceThatItIsBehindStillAnswersThroughThatRelay(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 82, 1)
	nat := sim.NewNAT(netip.AddrFrom4([4]byte{192, 0, 2, 200}))
	nat.RandomPorts = true
	a, york := w.leaf("leeds", "random"), w.depot("york", 3, nat)
	b, requests := york[2], 0
	for _, root := range york[:2] {
		root.m.node.Pause()
	}
	w.rotate(a.m)
	w.passes = func(from *site, _ netip.AddrPort, datagram []byte) bool {
		if from != a || lane.TypeOf(datagram) != lane.Request {
			return true
		}
		requests++
		return requests == 1
	}
	b.m.node.Pause()
	w.world.After(800*time.Millisecond, b.m.node.Resume)
	for _, root := range york[:2] {
		w.world.After(900*time.Millisecond, root.m.node.Resume)
	}
	w.flows(a, b, 1400*time.Millisecond, "relayed")
	w.wantNoContactOnLinks()
}
