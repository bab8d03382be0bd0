package agent_test

import (
	"testing"
	"time"
)

// The depot's roots stay off, and its other machines boot together, all behind.
func TestAMachineThatBootsBehindLeavesNoDownloadToAParentThatHasNotAnswered(t *testing.T) {
	for seed := range uint64(3) {
		f := newFleet(t, seed+1, 10)
		depot, peer := f.machines[:10], f.enrol(0, "south", 1)[0]
		f.awaitHead(f.machines...)
		f.world.Run(2 * time.Second)
		for _, m := range depot {
			m.node.PowerOff()
		}
		for range 144 {
			f.net.Enrol(2, "elsewhere", 1)
		}
		f.publish()
		f.awaitHead(peer)
		f.world.Run(10 * time.Second)
		for _, m := range depot[2:] {
			m.node.Restart()
		}
		f.await(2500*time.Millisecond, "traffic and the head", func() bool { return f.send(depot[9], peer) && depot[9].atHead() })
	}
}
