package replica_test

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/replica"
	"meshlock/internal/sim"
)

func (c *cluster) confirm(r *testReplica) (height uint64, err error) {
	answered := false
	r.ConfirmHead(5*time.Second, func(failure error) { height, err, answered = r.height(), failure, true })
	c.await(6*time.Second, "the roll call ends", func() bool { return answered })
	return height, err
}

func TestAReplicaDoesNotConfirmItsHeadWhileALaterOneIsWithheld(t *testing.T) {
	t.Parallel()
	for name, signersToo := range map[string]bool{"from it": false, "from the signers too, who have only locked it": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, shape{seed: 1, replicas: 3, machines: 2})
			for _, r := range c.replicas {
				if _, err := c.confirm(r); err != nil {
					t.Fatalf("%s: %v", r.Name, err)
				}
			}
			leader, behind, other := c.leader(), c.followers()[0], c.followers()[1]
			c.Intercept = func(_, to *sim.Node, m wire.Message) bool {
				_, blocks := m.(*wire.Blocks)
				return !blocks || to == leader.Node || to == other.Node || !signersToo && to != behind.Node
			}
			c.submit(c.revocation(1))
			c.await(5*time.Second, "a block is sealed", func() bool { return leader.height() > behind.height() })
			if height, err := c.confirm(behind); !errors.Is(err, replica.ErrUnconfirmed) {
				t.Fatalf("at height %d of %d: %v", height, leader.height(), err)
			}
			c.Intercept = nil
			behind.Restart() // on new links, where it awaits none of the dropped replies
			c.Run(time.Millisecond)
			if height, err := c.confirm(behind); err != nil || height != leader.height() {
				t.Fatalf("at height %d of %d: %v", height, c.head().Height(), err)
			}
		})
	}
}
