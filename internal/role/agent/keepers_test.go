package agent_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

// Depots join one after another, so the slots after a machine's own are all its depot's.
func TestAMovedMachineIsFoundWhileAnyOneOfItsSixKeepersRuns(t *testing.T) {
	for running := range 6 {
		f := newFleet(t, uint64(running), 6)
		south := f.enrol(0, "south", 5)
		f.awaitHead(f.machines...)
		mover, seeker := f.machines[0], south[4]
		keeper := slices.Concat(f.machines[1:4], south[:3])[running]
		f.replica.PowerOff()
		for _, m := range f.machines {
			if m != mover && m != seeker && m != keeper {
				m.node.PowerOff()
			}
		}
		mover.node.Move(f.spareAddress())
		mover.powerCycle()
		seeker.node.PowerOff() // so that the mover does not come upon it
		f.world.Run(15 * time.Second)
		seeker.node.Restart()
		f.world.Run(3 * time.Second)
		f.talk(seeker, mover)
	}
}

func TestAMachineWhoseLastRotationIsNotStoredIsFoundAfterItMoves(t *testing.T) {
	for seed := range uint64(4) {
		f := newFleet(t, seed, 12)
		mover, seeker := f.machines[2], f.machines[10]
		mover.config.Disk = headless{mover.disk}
		mover.config.Address = netip.AddrPortFrom(netip.IPv4Unspecified(), mover.node.Address().Port())
		mover.config.Usable = func(ip netip.Addr, _ []trust.Coordinator) netip.Addr {
			if ip != mover.node.Address().Addr() {
				return netip.Addr{}
			}
			return ip
		}
		mover.powerCycle()
		seeker.node.PowerOff()
		elsewhere := func() netip.AddrPort { return netip.AddrPortFrom(f.spareAddress().Addr(), mover.node.Address().Port()) }
		first := elsewhere()
		mover.node.Move(first)
		f.await(30*time.Second, "the first move in the log", func() bool { return f.net.Credential(mover.keys).Address == first })
		f.world.Run(20 * time.Second)
		mover.node.Move(elsewhere())
		f.world.Run(5 * time.Second)
		seeker.node.Restart()
		f.talk(seeker, mover)
	}
}
