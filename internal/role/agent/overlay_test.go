package agent_test

import (
	"testing"
	"time"
)

func TestAMachineDoesNotFollowAnotherThatHasTakenItsParentsAddress(t *testing.T) {
	f := newFleet(t, 1, 5)
	parent, m, successor := f.machines[0], f.machines[2], f.machines[4]
	address := parent.node.Address()
	f.world.Run(5 * time.Second)
	f.replica.Crash() // so the roster stays as it is
	parent.node.Crash()
	parent.node.Move(f.spareAddress())
	successor.node.Move(address)
	successor.node.Restart()
	f.world.Run(time.Second)
	if f.world.RunUntil(3*time.Minute, func() bool { return m.Status().Relay.Source != f.machines[1].node.Address().String() }) {
		t.Fatalf("after %v it follows %q, and its parent was at %s", f.world.Elapsed(), m.Status().Relay.Source, address)
	}
}
