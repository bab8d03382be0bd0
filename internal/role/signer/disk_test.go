package signer

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// stored waits as the daemon does before it tells an operator that something is kept.
func (c *cluster) stored(s *testSigner) {
	c.t.Helper()
	done := false
	s.ledger.Disk.Then("", func() { done = true })
	c.await("the disk", func() bool { return done })
}

func slowDown(n *sim.Node, db *kvtest.Memory, sync time.Duration) {
	db.SetWait(func() { n.Block(sync) })
}

// votesOf collects the heights of the votes that leave a signer.
func (c *cluster) votesOf(s *testSigner) *[]uint64 {
	heights := new([]uint64)
	c.world.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		if reply, ok := m.(*wire.SealReply); ok && from == s.node && reply.Outcome == sealing.Signed {
			*heights = append(*heights, reply.Height)
		}
		return true
	}
	return heights
}

func TestASignerWithAHungDiskRevokesButDoesNotVote(t *testing.T) {
	c := newCluster(t, 4)
	targets, hung := c.enrol(0, 3), c.signers[3]
	c.stored(hung)
	stored, votes := hung.ledger.Stored(), c.votesOf(hung)
	slowDown(hung.node, hung.db, 70*time.Second)
	for _, target := range targets {
		c.revoke(3, target).must()
	}
	c.world.Run(6 * time.Second)
	if hung.ledger.Stored() != stored || len(*votes) > 0 || hung.ledger.Hung() == nil {
		t.Fatalf("it stored height %d, voted at %v, and reports %v", hung.ledger.Stored(), *votes, hung.ledger.Hung())
	}
	hung.db.SetWait(nil)
	c.world.Run(70 * time.Second)
	if hung.ledger.Stored() != c.head().Height() || hung.ledger.Hung() != nil {
		t.Fatalf("the disk is back, but it stored height %d and reports %v", hung.ledger.Stored(), hung.ledger.Hung())
	}
}

func TestASlowSignerIsNeverBehindAndStillMakesAQuorum(t *testing.T) {
	for _, sync := range []time.Duration{30 * time.Millisecond, 500 * time.Millisecond} {
		c := newCluster(t, 4)
		targets, slow := c.enrol(0, 2), c.signers[3]
		slowDown(slow.node, slow.db, sync)
		for range 100 {
			c.admit(0, c.net.NewMachine("depot"))
			c.world.Run(50 * time.Millisecond)
			if behind := c.head().Height() - slow.state().Height(); behind > 1 {
				t.Fatalf("at %v a sync it is %d blocks behind", sync, behind)
			}
		}
		c.revoke(3, targets[0]).must()
		c.signers[1].node.Crash()
		c.revoke(3, targets[1]).must()
	}
}

func TestASignerThatWasPausedVotesOnlyAtTheOpenHeight(t *testing.T) {
	c := newCluster(t, 4)
	paused := c.signers[3]
	paused.node.Pause()
	for range 20 {
		c.admit(0, c.net.NewMachine("depot")).must()
	}
	c.signers[1].node.Crash()
	open, votes := c.head().Height()+1, c.votesOf(paused)
	admitted := c.admit(0, c.net.NewMachine("depot"))
	c.world.Run(10 * time.Millisecond)
	paused.node.Resume()
	if admitted.must(); slices.Min(*votes) != open {
		t.Fatalf("it voted at %v, and the open height was %d", *votes, open)
	}
}

func (c *cluster) leader() *testReplica {
	i := slices.IndexFunc(c.replicas, func(r *testReplica) bool { return r.Status().Leader })
	if i < 0 {
		return nil
	}
	return c.replicas[i]
}

func TestALeaderWithASlowDiskSpreadsTheBlockAndGivesUpTheLead(t *testing.T) {
	for _, sync := range []time.Duration{500 * time.Millisecond, 70 * time.Second} {
		c := newCluster(t, 4)
		target := c.enrol(0, 1)[0]
		c.world.Run(time.Second)
		slow := c.leader()
		stored := slow.Storage().Stored()
		slowDown(slow.node, slow.db, sync)
		height := c.revoke(1, target).must().Head.Height
		if slow.Storage().Stored() != stored {
			t.Fatalf("at %v a sync, the block waited for the leader's disk", sync)
		}
		saved := expect[trust.Head](c)
		c.signers[1].AwaitSaved(height, func(err error) { saved.done(trust.Head{}, err) })
		if c.world.Run(50 * time.Millisecond); saved.calls == 0 {
			t.Fatalf("at %v a sync, the receipt waited for the leader's disk, though two others had the block", sync)
		}
		saved.must()
		c.world.Run(450 * time.Millisecond)
		if c.await("a leader", func() bool { return c.leader() != nil }); c.leader() == slow {
			t.Fatalf("at %v a sync, it kept the lead", sync)
		}
	}
}

func TestNoReceiptComesFromOneDiskAndEquallySlowReplicasKeepTheirLeader(t *testing.T) {
	c := newCluster(t, 4)
	c.enrol(0, 1)
	c.world.Run(time.Second)
	leader := c.leader()
	elections, receipts := leader.Status().Elections, 0
	for i, r := range c.replicas {
		slowDown(r.node, r.db, time.Second+time.Duration(i)*20*time.Millisecond)
	}
	for range 100 {
		c.signers[0].Admit(c.net.NewMachine("depot").Application, func(a Admitted, _ error) {
			c.signers[0].AwaitSaved(a.Head.Height, func(err error) {
				c.check(err)
				receipts++
				if lacking := slices.DeleteFunc(slices.Clone(c.replicas), func(r *testReplica) bool { return r.Storage().Stored() >= a.Head.Height }); len(lacking) > 1 {
					t.Errorf("a receipt for height %d, which %d replicas lack", a.Head.Height, len(lacking))
				}
			})
		})
		c.world.Run(100 * time.Millisecond)
	}
	underLoad := leader.Status().Elections - elections
	if c.world.Run(5 * time.Second); receipts != 100 || c.signers[0].outbox.Saved() != c.head().Height() {
		t.Fatalf("%d of 100 receipts came, and %d of %d blocks are saved", receipts, c.signers[0].outbox.Saved(), c.head().Height())
	}
	// A follower may store the last block first, and so take the lead once.
	c.world.Run(30 * time.Second)
	if elections = leader.Status().Elections - elections; underLoad > 0 || elections > 1 {
		t.Fatalf("%d elections under load, and %d in all", underLoad, elections)
	}
}
