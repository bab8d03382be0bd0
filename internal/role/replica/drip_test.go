package replica_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestASignerThatDripsFramesKeepsNoUselessLeaderInTheLead(t *testing.T) {
	for seed := range uint64(3) {
		c := newCluster(t, shape{seed: seed, replicas: 3, machines: 1})
		leader, liar := c.leader(), c.signers[1]
		c.Partition([]*sim.Node{leader.Node}, c.signers[:1])
		dropFrom[*wire.SealReply](c, liar)
		liar.Uplink = &sim.Uplink{BytesPerSecond: 20_000}
		at := c.head().Authority().Coordinators[slices.Index(c.replicas, leader)]
		drip := liar.Env().Dial(at.Address, at.Key, new(probe))
		frame := wire.Encode(&wire.Mail{Body: make([]byte, 100_000)})
		node.Every(liar.Env(), time.Second, 2*time.Second, func() {
			if drip.Backlog() < 2*len(frame) {
				drip.Send(frame)
			}
		})
		c.save(100*time.Second, c.revocation(3))
	}
}
