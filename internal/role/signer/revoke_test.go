package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/ledger"
)

// hermit runs the feed at a machine's address. It dials nobody, so it learns
// only what a signer brings it.
func (c *cluster) hermit(target trust.Target) *feedtest.Node {
	k := c.newest().ledger.Directory().Target(target)
	return feedtest.Add(c.world, k.Address, k.Identity, c.head(), nil)
}

func TestARepeatedRevocationSpendsOnceAndGivesTheFirstReceipt(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(0, 3)
	first, overlapping := c.revoke(1, targets[0], targets[0]), c.revoke(1, targets[0], targets[1])
	receipt := first.must()
	overlapping.must()
	c.settle()
	if again := c.revoke(1, targets[0]).must(); again.Update != receipt.Update || again.Head != receipt.Head || again.Outcomes[0].Refusal != 0 {
		t.Errorf("the repeat gives %+v", again)
	}
	if other := c.revoke(2, targets[0]).must(); other.Update != (trust.Hash{}) || other.Outcomes[0].Refusal != trust.ErrNoSuchMachine {
		t.Errorf("another signer claims the revocation: %+v", other)
	}
	if c.head().Budget(1) != 14 || c.head().Budget(2) != 16 {
		t.Errorf("budgets are %d and %d", c.head().Budget(1), c.head().Budget(2))
	}
	c.want(c.gate(targets[1]), trust.ErrNoSuchMachine)
	c.check(c.gate(targets[2]))

	c.want(c.revoke(1, trust.Target{Identity: trust.PublicKey{1}}).wait(), trust.ErrNoSuchMachine)
	targets[2].Slot++
	c.want(c.revoke(1, targets[2]).wait(), trust.ErrNoSuchMachine)
}

func TestTheBudgetCountsUnsealedRevocationsAndOnlyApprovalsRefillIt(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(0, 40)
	c.want(c.revoke(1, targets[:17]...).wait(), trust.ErrBudgetSpent)
	var results []*result[ledger.Receipt]
	for _, target := range targets[:16] {
		results = append(results, c.revoke(1, target))
	}
	c.want(c.revoke(1, targets[16]).wait(), trust.ErrBudgetSpent)
	for _, r := range results {
		r.must()
	}
	c.signers[1].restartWith(kvtest.NewMemory())
	c.want(c.revoke(1, targets[16]).wait(), trust.ErrBudgetSpent) // a lost disk refills nothing
	c.check(c.gate(targets[16]))

	c.enact(Draft{Revoke: targets[16:38]}, 1, 2)
	c.enact(refill("signer-1"), 2, 3)
	c.revoke(1, targets[38]).must()
	if left := c.head().Summary.Machines; left != 1 {
		t.Fatalf("%d machines are left", left)
	}
}

func TestOneSignerAloneCutsOffAMachineAndTheLogSettlesItLater(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(0, 2)
	stolen, peer := c.newest().ledger.Directory().Target(targets[0]), c.hermit(targets[1])
	c.stopReplicas()
	for _, s := range c.signers[1:] {
		s.node.Crash()
	}
	c.stored(c.signers[0])
	c.signers[0].node.Restart() // so it cannot even catch up
	c.revoke(0, targets[0])
	c.await("the denial", func() bool { return peer.Feed.Blocklist().Refuses(stolen) != nil })

	for _, s := range c.signers {
		s.node.Restart()
	}
	c.startReplicas()
	c.await("the seal", func() bool { return !peer.Store.Head.Holds(targets[0]) && peer.Feed.Blocklist().Len() == 0 })
	c.settle()
	if budget := c.head().Budget(0); budget != 15 {
		t.Fatalf("the budget is %d", budget)
	}
}

func TestASignerWithAnEmptyDiskSealsItsForgottenDenial(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	c.signers[2].node.Crash()
	c.signers[3].node.Crash()
	c.dropSubmissions()
	c.revoke(0, target)
	c.await("the denial", func() bool { return c.signers[1].Denials().Len() == 1 })
	c.signers[0].restartWith(kvtest.NewMemory())
	c.world.Run(time.Second)
	c.world.Intercept = nil
	c.signers[2].node.Restart()
	c.await("the seal", func() bool { return !c.head().Holds(target) })
}

func TestSignersBringHeadsToMachinesThatTheCoordinatorIgnores(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(0, 2)
	peer := c.hermit(targets[1])
	receipt := c.revoke(1, targets[0]).must()
	if !c.world.RunUntil(2*250*time.Millisecond, func() bool { return peer.Height() == receipt.Head.Height }) {
		t.Fatal("the receipt's owner did not push its block")
	}
}

func TestDisablementNeedsTheSecretAndNothingElse(t *testing.T) {
	c := newCluster(t, 4)
	peer := c.hermit(c.enrol(0, 1)[0])
	c.stopReplicas()
	c.want(c.signers[0].Disable(trust.Secret{1}), trust.ErrWrongSecret)
	if c.signers[0].Status().LockOff {
		t.Fatal("a wrong secret switched the lock off")
	}
	c.check(c.signers[0].Disable(c.net.Secret))
	c.stored(c.signers[0])
	c.signers[0].node.Restart()
	c.await("the lock to go off", func() bool { return peer.Feed.Blocklist().LockOff() })
}
