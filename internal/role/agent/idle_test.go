package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/sim"
)

// doubts-1. The machine's clock is behind the time of the tests' blocks, so none seems late.
func TestP3AnIdleMachineKeepsEachHeadThroughAPowerCut(t *testing.T) {
	f := newFleet(t, 1, 2)
	idle, neighbour, stranger := f.machines[0], f.machines[1], f.net.Enrol(2, "elsewhere", 1)[0]
	f.publish()
	idle.node.Skew = -time.Duration(sim.Epoch.UnixNano()) - time.Hour
	f.world.Run(6 * time.Minute)
	old := f.net.Credential(stranger)
	f.commit(f.net.Rotate(stranger))
	f.await(2*time.Second, "the block", func() bool { return idle.State().Height() == f.net.State.Height() })
	f.world.Run(100 * time.Millisecond)
	f.replica.Crash()
	neighbour.node.Crash()
	if idle.powerCycle(); !idle.atHead() {
		t.Errorf("it came back at height %d of %d", idle.Status().Head.Height, f.net.State.Height())
	}
	f.world.Run(time.Minute)
	if f.call(idle, stranger.Identity.Public(), old, 0).welcomed {
		t.Error("the replaced key is welcome")
	}
}
