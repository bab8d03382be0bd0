package signer

import (
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestALostBranchsRemovalChangesNothingButItsSigner(t *testing.T) {
	c := newCluster(t, 5)
	lost := trusttest.Must(c.signers[0].Draft(stolen("signer-4", 0))).Change
	lost.Authority.Epoch++ // that branch had one change, and kept the first secrets
	c.replaceSecrets(trust.Secret{1})
	c.settle()
	c.check(c.signers[0].feed.Deny(&trust.OldDenial{Kind: trust.DenyRemoval, Change: lost, Approvals: c.net.Approve(lost.Statement(c.net.ID))}))
	c.await("the removal", func() bool { return c.head().Authority().Active(4) == nil })
	if !slices.Equal(c.head().Authority().Disablements, []trust.Hash{trust.Secret{1}.Hash()}) {
		t.Error("the replaced secrets are back")
	}
}

func TestLoweringTheApprovalsCompletesNoOpenRevocation(t *testing.T) {
	c := newCluster(t, 5, threeApprove)
	target := c.enrol(0, 1)[0]
	lower := c.approve(c.propose(0, needApprovals(2)).must(), 1)
	open := c.approve(c.propose(3, Draft{Revoke: []trust.Target{target}}).must(), 4)
	c.rest()
	_, err := c.signers[2].Approve(lower)
	if c.rest(); err == nil || c.gate(target) != nil {
		t.Fatalf("the last approval gave %v, and the machine %v", err, c.gate(target))
	}
	c.mustDiscard(4, open)
	c.settle()
	c.submit(2, c.approve(lower, 2)).must()
	c.rest()
	c.check(c.gate(target))
}

func TestAReleaseForAnEarlierEpochThatFreesNobodyIsRefused(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	c.world.Isolate(c.signers[3].node)
	c.submit(1, c.approve(c.propose(0, setBudget(7)).must(), 1)).must()
	c.await("the change", func() bool { return c.signers[0].state().Authority().Epoch == 1 })
	c.stopReplicas()
	c.revoke(0, target)
	_, err := c.signers[0].Approve(c.propose(3, Draft{Release: "signer-0"}).must())
	c.want(err, trust.ErrWrongEpoch)
}
