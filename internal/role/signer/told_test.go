package signer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
)

func TestASignerThatWasToldItsReplicasFollowsLaterChanges(t *testing.T) {
	c := newCluster(t, 4)
	told := c.signers[3]
	told.override = c.head().Authority().Coordinators
	told.restartWith(told.db)
	c.settle()
	if !slices.Equal(told.Status().Override, told.override) {
		t.Fatalf("it says that it uses %v", told.Status().Override)
	}
	for i, old := range told.override {
		fresh := trust.Coordinator{Address: fmt.Sprintf("127.0.9.%d:7400", i+1), Key: trust.GenerateKey(c.net.Entropy).Public()}
		c.addReplica(fresh, kvtest.NewMemory())
		c.enact(Draft{Edit: proposal.Edit{DropReplicas: []string{old.Address}, SetReplicas: []trust.Coordinator{fresh}}}, 0, 1)
		c.world.Run(2 * time.Second)
		c.replicas[i].node.Crash()
	}
	c.await("its links to the new replicas", func() bool { return told.Status().Replicas == 3 })
}
