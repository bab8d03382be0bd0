package agent_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

func TestAMachineComesBackFromAStandbyLinkAndIgnoresANewOne(t *testing.T) {
	f := newFleet(t, 1, 3)
	m := f.machines[0]
	cable := m.node.Address()
	modem := netip.AddrPortFrom(f.spareAddress().Addr(), cable.Port())
	up, preferred := map[netip.Addr]bool{cable.Addr(): true, modem.Addr(): true}, modem.Addr()
	m.config.Address = netip.AddrPortFrom(netip.IPv4Unspecified(), cable.Port())
	m.config.Usable = func(ip netip.Addr, _ []trust.Coordinator) netip.Addr {
		switch {
		case ip.IsUnspecified():
			return preferred
		case up[ip]:
			return ip
		}
		return netip.Addr{}
	}
	m.powerCycle()
	listedAt := func(address netip.AddrPort) func() bool {
		return func() bool { return f.net.Credential(m.keys).Address == address }
	}
	if f.world.Run(time.Minute); !listedAt(cable)() {
		t.Fatal("it left an address that works for a new uplink")
	}
	up[cable.Addr()] = false
	m.node.Move(modem)
	f.await(time.Minute, "the move to the modem", listedAt(modem))
	up[cable.Addr()], preferred = true, cable.Addr()
	f.await(time.Minute, "the move back", listedAt(cable))
}
