package agent_test

import (
	"slices"
	"testing"
	"time"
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
