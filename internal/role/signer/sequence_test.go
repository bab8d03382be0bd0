package signer

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/sim"
)

func TestAnOldOrEmptyDiskWedgesNeitherSequence(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(0, 6)
	old := c.signers[0].db.Clone()
	for i, db := range []*kvtest.Memory{old.Clone(), kvtest.NewMemory(), old} {
		c.revoke(0, targets[2*i]).must()
		c.enrol(0, 1)
		c.signers[0].restartWith(db)
		// Both are asked for before the signer has heard of the numbers it has used.
		revocation, admission := c.revoke(0, targets[2*i+1]), c.admit(0, c.net.NewMachine("depot"))
		if errors.Is(revocation.wait(), ErrSignAgain) { // it has drawn a ticket that it had used
			revocation = c.revoke(0, targets[2*i+1])
		}
		revocation.must()
		c.check(c.gate(admission.must().Credential.Target()))
	}
	if head := c.head(); head.Summary.Machines != 6 || head.Budget(0) != 10 {
		t.Fatalf("%d machines, and a budget of %d", head.Summary.Machines, head.Budget(0))
	}
}

func TestADelayedOlderSubmissionOnlyRenumbersTheNewOnes(t *testing.T) {
	c := newCluster(t, 4)
	withdraw := func(key byte) *result[ledger.Receipt] {
		return c.end(0, admit.Withdrawal{Keys: []trust.PublicKey{{key}}})
	}
	var delayed []trust.Update
	c.world.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		submit, ok := m.(*wire.Submit)
		if ok = ok && from == c.signers[0].node; ok {
			delayed = append(delayed, submit.Update)
		}
		return !ok
	}
	c.settle()
	before := c.signers[0].db.Clone()
	withdraw(1)
	c.await("the submission", func() bool { return len(delayed) > 0 })
	c.signers[0].restartWith(before)
	c.settle()
	results := []*result[ledger.Receipt]{withdraw(2), withdraw(3), withdraw(4)}
	c.send(delayed[0]).must()
	c.world.Intercept = nil
	for i, r := range results {
		if receipt := r.must(); receipt.Update != c.entries(trust.KindWithdraw)[i+1].Update.Hash() {
			t.Errorf("receipt %d is for another update", i)
		}
	}
	for i, e := range c.entries(trust.KindWithdraw) {
		if e.Update.Tokens[0][0] != byte(1+i) {
			t.Errorf("withdrawal %d is out of order", i)
		}
	}
}

func TestAReplicasWordEndsNothing(t *testing.T) {
	c := newCluster(t, 4)
	s, lies := c.signers[0], 0
	c.world.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		submit, ok := m.(*wire.Submit)
		if ok && from == s.node {
			submit.Update.Signature[0]++ // so the replicas refuse it
			lies++
		}
		return true
	}
	r := c.end(0, admit.Withdrawal{Keys: []trust.PublicKey{{1}}})
	c.world.Run(5 * time.Second)
	if r.calls > 0 || lies < 6 || s.Status().Problem == "" {
		t.Fatalf("ended with %v after %d refusals; status %+v", r.err, lies, s.Status())
	}
	c.world.Intercept = nil
	r.must()
}

func TestARevocationOvertakesABurstOfAdmissions(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	var last *result[Admitted]
	for range 5 * admit.BatchSize {
		last = c.admit(0, c.net.NewMachine("depot"))
	}
	c.world.Run(time.Millisecond)
	revoked := c.revoke(0, target).must()
	if admitted := last.must(); admitted.Head.Height < revoked.Head.Height+2 {
		t.Fatalf("revoked at %d, and the burst ended at %d", revoked.Head.Height, admitted.Head.Height)
	}
}
