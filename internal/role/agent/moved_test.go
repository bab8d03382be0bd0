package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

func TestSearchesForMachinesThatAreOffLeaveDialsForOneThatHasMoved(t *testing.T) {
	for seed := range uint64(3) {
		f := newFleet(t, seed, 7)
		seeker := f.enrol(0, "south", 4)[3]
		first := f.net.State.Roster.Slots()
		f.net.Enrol(1, "dark", 60)
		f.net.Enrol(1, "darker", 3)
		f.publish()
		f.awaitHead(f.machines...)
		f.replica.PowerOff()
		movers := f.machines[:3]
		seeker.node.PowerOff() // so that the movers do not come upon it
		for _, mover := range movers {
			mover.node.Move(f.spareAddress())
			mover.powerCycle()
		}
		f.world.Run(25 * time.Second)
		seeker.node.Restart()
		var poll func(i uint32)
		poll = func(i uint32) {
			if i%60 <= i/10 { // they begin one after another
				seeker.tunnel.events.Need(trust.HostAddress(roster.SlotHost(first + i%60)))
			}
			f.world.After(time.Second/60, func() { poll(i + 1) })
		}
		poll(0)
		f.world.Run(15 * time.Second)
		for _, mover := range movers {
			f.talk(seeker, mover)
			f.world.Run(2300 * time.Millisecond)
		}
	}
}
