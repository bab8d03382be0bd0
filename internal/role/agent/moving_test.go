package agent_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/sim"
)

func TestAnAddressThatKeepsChangingCostsFewBlocksAndIsLoggedOnceItRests(t *testing.T) {
	t.Parallel()
	for _, period := range []time.Duration{time.Second, 10 * time.Second, time.Minute} {
		f := newFleet(t, 5, 2)
		m, places := f.machines[0], []netip.AddrPort{f.spareAddress(), f.spareAddress()}
		m.config.Address = netip.AddrPortFrom(netip.IPv4Unspecified(), m.node.Address().Port())
		m.config.Usable = func(ip netip.Addr, _ []trust.Coordinator) netip.Addr {
			if own := m.node.Address().Addr(); ip == own || ip.IsUnspecified() {
				return own
			}
			return netip.Addr{}
		}
		router := sim.NewNAT(netip.MustParseAddr("192.0.4.1"))
		move := func(to netip.AddrPort) {
			m.node.Hide(router)
			m.node.Move(netip.AddrPortFrom(to.Addr(), m.node.Address().Port()))
			router.ChangeLine() // which silences the links from the last address
		}
		m.powerCycle()
		flap := func(lasting time.Duration) (generation uint32) {
			for i := range int(lasting / period) {
				move(places[i%2])
				f.world.Run(period)
			}
			return m.Status().Credential.Generation
		}
		if early, late := flap(30*time.Minute), flap(10*time.Minute); early > 6 || late > early {
			t.Errorf("every %v: %d rotations, and then %d more", period, early, late-early)
		}
		move(f.spareAddress())
		f.await(3*time.Minute, "the address in the log", func() bool { return m.Status().Credential.Address == m.node.Address() })
	}
}
