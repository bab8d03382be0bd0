package signer

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestW4AFloodOfDenialsEndsInAProofThatEveryServerKeeps(t *testing.T) {
	const budget = 2
	c := newCluster(t, 4, budgetOf(budget))
	targets := c.enrol(2, 6)
	c.signers[0].node.Crash()
	sent := map[trust.Hash]bool{}
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		if d, is := m.(*wire.Denial); is {
			sent[d.ID()] = true
		}
		return true
	}
	for i := range 200 {
		c.check(c.replicas[0].Feed().Deny(trust.NewDenial(c.net.ID, 0, c.net.Signers[0].Signing, targets[i%len(targets)], uint64(1000-i))))
		c.world.Run(10 * time.Millisecond)
	}
	if len(sent) != 4*budget+1 {
		t.Errorf("%d denials were passed on", len(sent))
	}
	c.world.Isolate(c.signers[1].node)
	c.signers[1].node.Restart()
	if set := c.signers[1].Denials(); !set.Stolen(0) || set.InForce() > 0 {
		t.Fatalf("after a restart it enforces %d, and reports %+v", set.InForce(), set.Trouble())
	}
	c.world.Heal()
	c.revoke(2, targets[0]).must()
}

func TestASignerThatIsProvedStolenRefusesToRevokeAlone(t *testing.T) {
	c := newCluster(t, 4, budgetOf(1))
	targets := c.enrol(2, 8)
	c.signers[0].node.Crash()
	for _, target := range targets[1:] {
		c.check(c.replicas[0].Feed().Deny(c.denialOfZero(target)))
	}
	c.world.Run(time.Second)
	c.signers[0].node.Restart()
	c.await("the proof", func() bool { return c.signers[0].Denials().Stolen(0) })
	c.want(c.revoke(0, targets[0]).wait(), ErrProvedStolen)
	if c.world.Run(time.Minute); c.head().Summary.Machines < 8-1 { // the first of the proof was in force until the rest had come
		t.Fatalf("%d machines are left", c.head().Summary.Machines)
	}
}

func TestW4ASignerWhoseRevocationsCostItNothingStopsLongBeforeAProof(t *testing.T) {
	c := newCluster(t, 5, budgetOf(2))
	targets := c.enrol(2, 4)
	for i, target := range targets[:3] {
		c.world.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
			return from != c.signers[0].node || m.Kind() != new(wire.Submit).Kind()
		}
		c.revoke(0, target)
		c.revoke(1+i, target).must()
		c.world.Intercept = nil
		c.world.Run(10 * time.Second)
		c.signers[0].node.Restart()
		c.settle()
	}
	if c.want(c.revoke(0, targets[3]).wait(), trust.ErrBudgetSpent); c.head().Budget(0) != 2 {
		t.Fatal("its revocations were charged")
	}
	c.enact(refill("signer-0"), 1, 2)
	c.settle()
	c.revoke(0, targets[3]).must()
}

func TestALoneDenialThatAnOlderProgramStoredSpreadsAgainFromItsIssuerAndIsSealed(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(2, 1)
	c.settle()
	old := &trust.Denial{Kind: trust.DenyUndated, Targets: targets, Issued: 7}
	old.Signature = c.net.Signers[0].Signing.Sign(old.Statement(c.net.ID))
	c.check(c.signers[0].ledger.KeepDenials(old, nil))
	c.dropRevocations()
	for range 3 {
		c.world.Run(time.Second)
		c.signers[0].node.Restart()
	}
	c.world.Run(10 * time.Second)
	if others := c.signers[1:]; slices.ContainsFunc(others, func(s *testSigner) bool { return !s.Denials().Blocks(targets[0]) || s.Denials().Len() != 1 }) {
		t.Fatalf("another signer holds %+v", others[0].Denials().All())
	}
	c.world.Intercept = nil
	c.awaitGone(targets...)
}
