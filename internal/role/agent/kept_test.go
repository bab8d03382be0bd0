package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// The source is as one that has passed the removal on a program which stored none.
func TestAMachineThatJoinedAfterARemovalShowsWhomItKept(t *testing.T) {
	f := newFleet(t, 1, 1)
	behind, cutOff := f.machines[0], f.net.State.Height()
	kept := f.enrol(stolen, "south", 1)[0]
	f.awaitHead(f.machines...)
	behind.node.PowerOff()
	f.commit(f.net.Remove(stolen, 1, cutOff, true, f.net.Revouch(2, kept.keys)))
	f.churn(300)
	kept.node.PowerOff()
	source := f.enrol(0, "west", 1)[0]
	f.awaitHead(source)
	f.world.Run(15 * time.Second)
	source.flush()
	f.replica.PowerOff()
	source.powerCycle()
	shown := false
	f.world.Intercept = func(from, to *sim.Node, message wire.Message) bool {
		if m, is := message.(*wire.Decree); is && from == source.node && to == behind.node {
			shown = shown || m.Removes(stolen) != nil
		}
		return true
	}
	behind.node.Restart()
	f.await(30*time.Second, "the removal", func() bool {
		f.send(source, behind)
		return shown
	})
}
