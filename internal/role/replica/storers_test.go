package replica_test

import (
	"testing"
	"time"

	"meshlock/internal/sim"
)

func TestALeaderHandsOverIfItsMajorityHoldsAReplicaThatCannotStore(t *testing.T) {
	for seed := range uint64(5) {
		c := newCluster(t, shape{seed: seed, replicas: 5, machines: 1})
		others := c.followers()
		slowDown(others[0].Node, others[0].memory(), hang)
		c.Partition([]*sim.Node{c.leader().Node}, []*sim.Node{others[2].Node, others[3].Node})
		c.save(25*time.Second, c.revocation(3))
	}
}
