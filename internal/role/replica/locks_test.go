package replica_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// lock leaves some signers locked on an update's block, which nobody seals, and nobody submits again.
func (c *cluster) lock(update trust.Update, signers ...*sim.Node) {
	c.t.Helper()
	locked := map[*sim.Node]bool{}
	c.Intercept = func(from, to *sim.Node, message wire.Message) bool {
		switch m := message.(type) {
		case *wire.SealRequest:
			return m.Step != sealing.StepCommit || slices.Contains(signers, to)
		case *wire.SealReply:
			if m.Step == sealing.StepCommit {
				locked[from] = true
				return false
			}
		}
		return true
	}
	call := c.client.Submit(&update, nil)
	c.await(5*time.Second, "the signers lock", func() bool { return len(locked) == len(signers) })
	call.Cancel()
}

func (c *cluster) restartReplicas() {
	for _, r := range c.replicas {
		r.Crash()
	}
	c.Run(10 * time.Millisecond)
	c.Intercept = nil
	for _, r := range c.replicas {
		r.Restart()
	}
}

func TestALockThatTurnsUpLateHoldsUpNoQuery(t *testing.T) {
	t.Parallel()
	for name, needed := range map[string]bool{"the others are a quorum": false, "its signer is needed": true} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				c := newCluster(t, shape{seed: seed, replicas: 3, machines: 1})
				height, late := c.head().Height(), c.signers[0]
				c.lock(c.rotation(), late)
				late.Crash()
				c.restartReplicas()
				c.await(3*time.Second, "a leader", func() bool { return c.leader() != nil && c.leader().Status().Ready })
				late.Restart()
				if c.await(time.Second, "it votes", func() bool { return c.voters[0].Status().Ready }); needed {
					c.signers[1].Crash()
				}
				for _, r := range c.replicas {
					if _, err := c.confirm(r); err != nil {
						t.Fatalf("seed %d: %s: %v", seed, r.Name, err)
					}
				}
				c.await(time.Second, "the locked block is sealed", func() bool { return c.head().Height() == height+1 })
			}
		})
	}
}

func TestALockThatNoRollCallShowedIsFoundWhileTheLogIsQuiet(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 1})
	height := c.head().Height()
	c.lock(c.rotation(), c.signers[0])
	c.restartReplicas()
	c.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		_, report := m.(*wire.RollReport)
		return !report || from != c.signers[0] || c.leader() != nil && to != c.leader().Node
	}
	c.signers[1].Distance = 10 * time.Millisecond // so the lock is heard before a quorum
	c.Run(3 * time.Second)
	if _, err := c.confirm(c.followers()[0]); err != nil || c.head().Height() != height {
		t.Fatalf("at height %d after %d: %v", c.head().Height(), height, err)
	}
	c.Intercept = nil
	c.await(11*time.Second, "the locked block is sealed", func() bool { return c.head().Height() == height+1 })
}

func TestALeaderProposesNothingUntilAQuorumHasAnsweredItsRollCall(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 1})
	c.restartReplicas()
	c.Intercept = func(from, _ *sim.Node, message wire.Message) bool {
		switch message.(type) {
		case *wire.SealRequest:
			t.Fatal("it asked for votes before a quorum had answered")
		case *wire.RollReport:
			return slices.Contains(c.signers[:2], from)
		}
		return true
	}
	c.submit(c.rotation())
	c.await(3*time.Second, "a leader", func() bool { return c.leader() != nil })
	if c.RunUntil(5*time.Second, func() bool { return c.leader() != nil && c.leader().Status().Ready }) {
		t.Fatal("it was ready before a quorum had answered")
	}
	c.Intercept = nil
	c.settle(10 * time.Second)
}
