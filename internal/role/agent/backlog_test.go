package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// stallWithBlocks has some blocks reach a machine while it stands still. They then wait a second and a half for its processor.
func stallWithBlocks(t *testing.T, blocks func(f *fleet, caller *machine)) (f *fleet, m, caller *machine) {
	f = newFleet(t, 1, 4)
	m, caller = f.machines[3], f.enrol(0, "south", 1)[0]
	m.lag = time.Microsecond
	m.powerCycle()
	f.awaitHead(f.machines...)
	f.world.Run(5 * time.Second)
	m.lag = 1500 * time.Millisecond
	m.node.Pause()
	blocks(f, caller)
	f.world.Run(2 * time.Second)
	m.node.Resume()
	f.world.Run(100 * time.Millisecond)
	return f, m, caller
}

func TestAMachineThatHasStalledLetsPeersInBeforeItReplaysRoutineBlocks(t *testing.T) {
	t.Parallel()
	f, m, caller := stallWithBlocks(t, func(f *fleet, _ *machine) { f.churn(3) })
	f.await(500*time.Millisecond, "a new peer", func() bool { return f.send(caller, m) })
	if m.atHead() {
		t.Error("the blocks have not waited")
	}
}

func TestMA4AMachineThatHasStalledReplaysARevocationBeforeItLetsPeersIn(t *testing.T) {
	t.Parallel()
	f, m, thief := stallWithBlocks(t, func(f *fleet, thief *machine) {
		f.world.Intercept = func(from, to *sim.Node, message wire.Message) bool {
			_, blocks := message.(*wire.Blocks)
			return to != thief.node || from == f.machines[3].node && !blocks
		}
		f.commit(f.net.Revoke(0, thief.keys))
	})
	f.mute(m, thief)
}
