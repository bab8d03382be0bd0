package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/sim"
)

func (c *cluster) recruit(name string) *testSigner {
	card := c.net.NewSigner()
	card.Name = name
	s := c.addSigner(trust.SignerID(len(c.signers)), kvtest.NewMemory())
	c.world.Run(time.Second)
	c.enact(Draft{Edit: proposal.Edit{AddSigners: []trust.Signer{card}}}, 1, 2)
	return s
}

func TestASignerThatIsAddedLaterCountsNoDiscardedApproval(t *testing.T) {
	c := newCluster(t, 4)
	p := c.propose(0, Draft{Revoke: c.enrol(0, 1)}).must()
	c.check(c.signers[0].Discard(p))
	added := c.recruit("recruit")
	c.world.Run(2 * health.Round)
	_, err := added.Approve(p)
	c.want(err, trust.ErrWrongEpoch)
}

func TestANameThatASuccessorHasTakenRemovesNeither(t *testing.T) {
	c := newCluster(t, 5)
	c.enrol(0, 1)
	c.enact(stolen("signer-0", 1), 1, 2)
	c.recruit("signer-0")
	for _, d := range []Draft{stolen("signer-0", 0), retire("signer-0")} {
		_, err := c.signers[1].Draft(d)
		c.want(err, proposal.ErrAmbiguous)
	}
	c.enact(refill("signer-0"), 1, 2)
	c.enact(stolen(c.net.Signers[0].Signing.Public().String(), 0), 1, 2)
	if a := c.head().Authority(); a.Signers[0].HandOver.CutOff.Height != 0 || a.Active(5) == nil {
		t.Fatalf("the signers are %+v", a.Signers)
	}
}

func TestAChangeThatWasSealedInLostBlocksIsDoneAndItsRivalIsNot(t *testing.T) {
	r := newRack(t, "oslo")
	sealed, rival := r.propose(0, setBudget(5)).must(), r.propose(0, setBudget(6)).must()
	r.submit(1, r.approve(sealed, 1)).must()
	r.settle()
	r.enrol(0, 1)
	latest := r.head()
	r.restore(r.snapshot)
	r.run(0, latest)
	r.survey(0)
	r.approveRecovery()
	r.await("the recovery", func() bool { return r.signers[0].state().Summary.Recovered() > 0 })
	if review := trusttest.Must(r.signers[0].Review(sealed)); !review.Done {
		t.Errorf("it says %v", review.Problem)
	}
	r.want(trusttest.Must(r.signers[0].Review(rival)).Problem, trust.ErrWrongEpoch)
}

func TestAStolenSignersRemovalLowersAFixedPolicyThatTheRestCannotMeet(t *testing.T) {
	c := newCluster(t, 4, func(a *trust.Authority) { a.Policy.FixedTolerance, a.Policy.Tolerance, a.Policy.Approvals = true, 1, 4 })
	c.enact(stolen("signer-0", 0), 1, 0, 2, 3)
	if p := c.head().Authority().Policy; p.Tolerance != 0 || p.Approvals != 3 {
		t.Errorf("the policy is %+v", p)
	}
}

func TestARevocationThatARecoveryVoidsCanBeMadeAgainWithoutItsMachinesCredential(t *testing.T) {
	r := newRack(t, "oslo", "rome")
	target := r.signers[0].ledger.Directory().Slot(1).Target()
	p := r.propose(0, Draft{Revoke: []trust.Target{target}}).must()
	r.world.Run(time.Second)
	snapshot := r.signers[0].db.Clone()
	r.send(r.net.Rotate(r.members[1])).must()
	r.settle()
	latest := r.head()
	r.restore(snapshot)
	r.run(0, latest)
	r.survey(0)
	r.approveRecovery()
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
	r.settle()
	_, err := r.signers[1].Approve(p)
	r.want(err, trust.ErrWrongEpoch)
	if r.enact(Draft{Revoke: []trust.Target{r.signers[0].view.AsLogged(target)}}, 0, 1); r.head().Holds(target) {
		t.Error("the machine is still in")
	}
}

func TestASignerDiscardsAnApprovalThatItGaveOnlyInAFile(t *testing.T) {
	c := newCluster(t, 4)
	p := trusttest.Must(c.signers[0].Draft(Draft{Revoke: c.enrol(0, 1)}))
	c.check(p.Approve(c.net.Signers[0].Signing))
	c.check(c.signers[0].Discard(p))
	c.world.Run(time.Second)
	if review := trusttest.Must(c.signers[1].Approve(p)); len(review.Proposal.Approvals) != 1 {
		t.Fatalf("it counts %d approvals", len(review.Proposal.Approvals))
	}
}

func TestASignerKnowsWhetherItsDenialHasReachedAnyone(t *testing.T) {
	c := newCluster(t, 4)
	s, targets := c.signers[0], c.enrol(0, 1)
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool { return m.Kind() != new(wire.SealRequest).Kind() }
	c.world.Isolate(s.node) // its links still look alive
	c.revoke(0, targets...)
	for _, when := range []string{"once it is cut off", "after a restart"} {
		if c.world.Run(time.Second); s.Feed().Shared() {
			t.Fatalf("%s, it says that others have the denial", when)
		}
		s.node.Restart()
	}
	c.world.Heal()
	c.await("the word of another", s.Feed().Shared)
}
