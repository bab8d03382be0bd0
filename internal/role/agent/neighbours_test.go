package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/role/agent/store"
)

// The parent still holds its link to a machine that lost power, so it does not call.
func TestAMachineThatLostItsHeadsAsksItsNeighbours(t *testing.T) {
	for seed := range uint64(12) {
		f := newFleet(t, seed, 6)
		m, peer := f.machines[4], f.machines[3]
		f.world.Run(5 * time.Second)
		f.replica.Crash()
		f.machines[0].node.Pause()
		f.machines[1].node.Pause()
		m.node.PowerOff()
		must(m.disk.Remove(store.HeadsFile))
		m.reported = 0
		m.node.Restart()
		f.await(time.Second, "traffic from the emptied machine", func() bool {
			m.tunnel.events.Need(peer.Status().Address)
			return f.send(m, peer)
		})
	}
}
