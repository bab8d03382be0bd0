package replica_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/replica"
	"meshlock/internal/sim"
)

var forking = shape{seed: 1, replicas: 3, machines: 40}

// lostBranch returns a store whose log goes on from the cluster's first head in a run of its own.
// It changes the policy, so the signers do not supersede it unasked.
func lostBranch(blocks int) kv.Store {
	network, _ := newNetwork(forking)
	network.BeginRun("lost", network.Change(func(c *trust.Change) { c.Authority.Policy.Budget++ }))
	for range blocks - 1 {
		network.Commit()
	}
	return seed(network, kvtest.NewMemory())
}

// eachLostBranch starts a follower on a branch that is lower than the live one, as high, and higher.
func eachLostBranch(t *testing.T, test func(t *testing.T, c *cluster, lost *testReplica)) {
	for _, blocks := range []int{1, 3, 60} {
		t.Run(fmt.Sprint(blocks, " blocks"), func(t *testing.T) {
			c := newCluster(t, forking)
			for range 3 {
				c.save(5*time.Second, c.rotation())
			}
			lost := c.followers()[0]
			lost.restartOn(lostBranch(blocks))
			c.Run(3 * time.Second)
			test(t, c, lost)
		})
	}
}

func TestAReplicaOnALostBranchDoesNotStopTheSealing(t *testing.T) {
	t.Parallel()
	eachLostBranch(t, func(t *testing.T, c *cluster, lost *testReplica) {
		for range 20 {
			c.save(time.Second, c.rotation())
			c.Run(2 * time.Second)
		}
		if status := fmt.Sprintf("%+v", lost.Status()); lost.Status().Ready || !strings.Contains(status, "another branch") {
			t.Fatalf("the replica on the lost branch says %s", status)
		}
	})
}

func TestAReplicaOnALostBranchHasNoHeadConfirmed(t *testing.T) {
	t.Parallel()
	eachLostBranch(t, func(t *testing.T, c *cluster, lost *testReplica) {
		for _, r := range c.replicas {
			if _, err := c.confirm(r); errors.Is(err, replica.ErrUnconfirmed) != (r == lost) {
				t.Errorf("%s got %v, and %s is on the lost branch", r.Name, err, lost.Name)
			}
		}
	})
}

func TestALostBranchIsNoCopyOfABlock(t *testing.T) {
	c := newCluster(t, forking)
	c.save(5*time.Second, c.rotation())
	leader, lost, other := c.leader(), c.followers()[0], c.followers()[1]
	lost.Crash()
	other.Crash()
	before, request := leader.height(), c.submit(c.revocation(1))
	c.await(time.Second, "the block is sealed", func() bool { return leader.height() > before })
	lost.restartOn(lostBranch(60))
	if c.Run(10 * time.Second); request.answered() {
		t.Fatalf("with one copy of the block, the answer is %v, %v", request.receipt.Head, request.err)
	}
	lost.Crash()
	other.Restart()
	c.settle(10 * time.Second)
}

// Until it has a block of either branch, a replica fits both, and takes the lost one's height as committed.
func TestAReplicaForgetsWhatWasCommittedOnTheBranchThatItDoesNotTake(t *testing.T) {
	c := newCluster(t, forking)
	update := c.save(5*time.Second, c.rotation()).update
	behind, withheld := c.replicas[2], true
	c.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		_, blocks := m.(*wire.Blocks)
		return !blocks || to != behind.Node || !withheld && from != c.replicas[0].Node && from != c.replicas[1].Node
	}
	c.replicas[0].restartOn(lostBranch(60))
	c.replicas[1].restartOn(lostBranch(60))
	behind.restartOn(seed(c.network, kvtest.NewMemory()))
	c.Run(2 * time.Second)
	withheld = false
	c.await(time.Minute, "it takes the live branch", func() bool { return behind.height() > c.network.State.Height() })
	p := c.probe("prober", behind)
	c.Run(time.Second)
	p.Send(wire.Encode(&wire.Submit{Tag: 1, Update: update}))
	if c.Run(5 * time.Second); len(received[*wire.Receipt](p)) > 0 {
		t.Fatal("a receipt came for a block that one replica has")
	}
}

// Signers that are restored with their memory begin no run, so only the blocks' hashes tell the branches apart.
func TestALostBranchOfTheSameRunIsNoCopyOfABlock(t *testing.T) {
	for _, blocks := range []int{1, 2, 60} {
		t.Run(fmt.Sprint(blocks, " blocks"), func(t *testing.T) {
			c := newCluster(t, forking)
			c.save(5*time.Second, c.rotation())
			leader, lost, other := c.leader(), c.followers()[0], c.followers()[1]
			lost.Crash()
			other.Crash()
			before, request := leader.height(), c.submit(c.revocation(1))
			c.await(time.Second, "the block is sealed", func() bool { return leader.height() > before })
			network, _ := newNetwork(forking)
			first := trusttest.Must(leader.Ledger().Decoded(network.State.Height() + 1))
			network.CommitWith(trusttest.Must(first.Annex()))
			for range blocks {
				network.Commit()
			}
			lost.restartOn(seed(network, kvtest.NewMemory()))
			if c.Run(10 * time.Second); request.answered() && request.err == nil {
				t.Error("a block with one copy has its receipt")
			}
		})
	}
}
