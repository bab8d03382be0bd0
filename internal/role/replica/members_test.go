package replica_test

import (
	"testing"
	"time"

	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/monitor"
)

// The new replica dials in as a stranger, and its links get their role from the block that names it.
func TestOldReplicasFollowANewOneThatLeads(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 20})
	successor := c.addReplica(kvtest.NewMemory())
	c.changeReplicas(coordinator(0), coordinator(1), coordinator(3))
	c.replicas[2].PowerOff()
	c.settle(5 * time.Second)
	for _, old := range c.replicas[:2] {
		for _, s := range c.signers {
			c.Cut(old.Node, s) // so that the lead passes on, and beacons come from the leader alone
		}
	}
	c.await(30*time.Second, "the new replica leads", func() bool { return c.leader() == successor })
	c.Run(2 * monitor.StaleAfter)
	for _, old := range c.replicas[:2] {
		if old.Feed().Stale() {
			t.Errorf("%s is stale", old.Name)
		}
	}
}
