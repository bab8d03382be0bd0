package replica_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
)

func TestAChangeOfReplicasWaitsUntilMostOfThemRunAndHaveTheLog(t *testing.T) {
	for name, to := range map[string][]int{"all are new": {3}, "one is new, and needed": {0, 3}, "one that stays has stopped": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, shape{replicas: 3, machines: 60})
			c.addReplica(kvtest.NewMemory())
			c.load(time.Second)
			stopped := c.replicas[to[len(to)-1]]
			stopped.PowerOff()
			c.Run(3 * time.Second)
			var next []trust.Coordinator
			for _, i := range to {
				next = append(next, coordinator(i))
			}
			change := &trust.Change{Authority: c.head().Authority().Next()}
			change.Authority.Coordinators = next
			c.submit(c.approved(change))
			c.Run(5 * time.Second)
			c.save(time.Second, c.rotation())
			before := c.save(time.Second, c.revocation(0)).receipt.Head.Height
			if c.head().Authority().Epoch != 0 {
				t.Fatal("the change was sealed while its replica was stopped")
			}

			stopped.Restart()
			c.await(10*time.Second, "the change is sealed", func() bool { return c.head().Authority().Epoch == 1 })
			if stopped.height() < before {
				t.Errorf("it was sealed with the learner at height %d of %d", stopped.height(), before)
			}
			c.client.SetCoordinators(next)
			c.save(5*time.Second, c.rotation())
		})
	}
}
