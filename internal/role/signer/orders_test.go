package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/sim"
)

func needApprovals(n int) Draft { return Draft{Edit: proposal.Edit{Approvals: &n}} }

func stolen(signer string, cutOff uint64, keep ...trust.Target) Draft {
	return remove(proposal.Removal{Signer: signer, Stolen: true, CutOff: &cutOff, Keep: keep})
}

// lockSigners has them commit to the next block, and keeps its seal from being put together.
func (c *cluster) lockSigners(next func()) {
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		reply, is := m.(*wire.SealReply)
		return !is || reply.Step != sealing.StepCommit
	}
	next()
	c.await("the lock", func() bool { return c.signers[2].sealer.Standing().Lock != nil })
}

// loseLaterBlocks puts every server back to before some admissions, and leaves a denial with them.
func (r *rack) loseLaterBlocks(d trust.Denial) {
	latest := r.head()
	r.restore(r.snapshot)
	r.run(0, latest)
	r.survey(0)
	for _, s := range r.signers {
		r.check(s.feed.Deny(d))
	}
	r.signers[3].node.Crash()
	r.approveRecovery()
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
}

func setBudget(n uint32) Draft { return Draft{Edit: proposal.Edit{Budget: &n}} }

// blockedOrGone reports whether a signer keeps a machine out, by its log or by a denial.
func (s *testSigner) blockedOrGone(machine trust.Target) bool {
	k := s.ledger.Directory().Target(machine)
	return k == nil || s.state().Authority().Honours(k) != nil || s.Denials().Refuses(k) != nil
}

func TestAVoteDependsOnNoDenial(t *testing.T) {
	c := newCluster(t, 5)
	targets := c.enrol(2, 1)
	c.signers[0].node.Crash() // so every other vote is needed
	c.dropRevocations()
	for _, s := range c.signers[3:] {
		c.check(s.feed.Deny(c.complete(Draft{Revoke: targets}, 3, 4).Denials()[0]))
	}
	c.enact(needApprovals(3), 1, 2)
	if list := c.signers[3].Denials(); !list.Blocks(targets[0]) || !names(list.Trouble().Stale, targets...) {
		t.Errorf("it reports %+v", list.Trouble())
	}
}

func TestAnOrderThatIsApprovedInAnOutageIsSealedBeforeAChangeThatWaitedToo(t *testing.T) {
	c := newCluster(t, 5)
	targets := c.enrol(0, 2)
	c.stopReplicas()
	changed := c.submit(2, c.approve(c.propose(1, setBudget(20)).must(), 2))
	revoked := c.submit(2, c.approve(c.propose(1, Draft{Revoke: targets}).must(), 2))
	c.world.Run(time.Minute)
	c.startReplicas()
	revoked.must()
	changed.must()
}

func TestAHoldOutlastsACutInTheBudget(t *testing.T) {
	c := newCluster(t, 5)
	targets := c.enrol(0, 1)
	c.lockSigners(func() { c.approve(c.propose(1, setBudget(0)).must(), 2) })
	revoked := c.revoke(0, targets...)
	c.world.Run(time.Second)
	c.world.Intercept = nil
	revoked.must()
	c.want(c.gate(targets[0]), trust.ErrNoSuchMachine)
}

func TestAStricterRemovalStaysInForceAfterAWeakerOneIsSealed(t *testing.T) {
	for _, weaker := range []Draft{retire("signer-0"), stolen("signer-0", 1)} {
		c := newCluster(t, 5)
		thiefs := c.enrol(0, 1)[0]
		c.lockSigners(func() { c.approve(c.propose(1, weaker).must(), 2) })
		c.approve(c.propose(3, stolen("signer-0", 0)).must(), 4)
		c.world.Run(time.Second)
		c.world.Intercept = nil
		if c.world.RunUntil(time.Minute, func() bool { return c.gate(thiefs) == nil }) {
			t.Fatal("the thief's machine is back in")
		}
		c.enact(stolen("signer-0", 0), 3, 4)
		if !c.signers[1].view.IsCutOff(thiefs) {
			t.Fatal("the repeat has not cut the machine off")
		}
		c.enact(stolen("signer-0", 1), 1, 2)
		c.want(c.gate(thiefs), trust.ErrSuspended)
		c.enact(Draft{Resume: []trust.Target{thiefs}}, 1, 2)
		c.world.Run(time.Minute)
		c.check(c.gate(thiefs))
	}
}

func TestD5ARemovalThatIsOnlyADenialIsSealed(t *testing.T) {
	c := newCluster(t, 5)
	c.check(c.replicas[0].Feed().Deny(c.complete(stolen("signer-0", 0), 1, 2).Denials()[0]))
	c.await("the removal", func() bool { return c.head().Authority().Active(0) == nil })
}

func TestOneProposalRemovesSeveralSigners(t *testing.T) {
	c := newCluster(t, 7)
	d := stolen("signer-0", 0)
	d.Edit.Remove = append(d.Edit.Remove, stolen("signer-1", 0).Edit.Remove...)
	if c.enact(d, 2, 3, 4); len(c.head().Authority().ActiveIDs()) != 5 {
		t.Errorf("the signers are %v", c.head().Authority().ActiveIDs())
	}
}

func TestAChangeFromAnotherBranchIsRefused(t *testing.T) {
	c, other := newCluster(t, 5), newCluster(t, 5)
	other.enact(setBudget(9), 0, 1)
	lost := other.complete(setBudget(7), 0, 1)
	c.replaceSecrets(trust.Secret{1})
	c.settle()
	_, err := c.signers[2].Import(lost)
	c.want(err, trust.ErrWrongEpoch)
	c.want(c.send(lost.Updates()[0]).wait(), trust.ErrWrongEpoch)
}

func TestTheSameRequestMakesOneProposalUnlessItGivesAnotherReason(t *testing.T) {
	c := newCluster(t, 5, threeApprove)
	targets, why := c.enrol(0, 2), Motive{Reason: "closed", Actor: "erin"}
	first := c.propose(0, Draft{Suspend: targets, Motive: why}).must()
	c.enrol(0, 1)
	if other := c.propose(3, Draft{Suspend: targets, Motive: Motive{Reason: "lost"}}).must(); other.ID() == first.ID() {
		t.Error("a request is put down to another's reason")
	}
	c.propose(1, Draft{Suspend: []trust.Target{targets[1], targets[0]}, Motive: why}).must()
	c.rest()
	c.submit(2, c.propose(2, Draft{Suspend: targets}).must()).must()
	c.wantReason(c.entries(trust.KindOrder)[0].Update, why)
}

func TestLoweringTheApprovalsCompletesNoOpenRevocation(t *testing.T) {
	for _, discarded := range []bool{false, true} {
		c := newCluster(t, 5, threeApprove)
		targets := c.enrol(0, 2)
		open := c.approve(c.propose(0, Draft{Revoke: targets}).must(), 1)
		if c.rest(); discarded {
			c.mustDiscard(0, open)
			c.mustDiscard(1, open)
		}
		c.enact(needApprovals(2), 0, 1, 2)
		c.signers[2].ask(c.mailFrom(4, &wire.Proposed{Proposal: *open}))
		c.send(open.Updates()[0])
		c.world.Run(3 * health.Round)
		c.check(c.gate(targets[0]))
	}
}

func TestARemovalThatARecoveryVoidsHoldsNoOtherBackAndStaysInForce(t *testing.T) {
	r := newRack(t, "oslo")
	kept := r.admit(3, r.net.NewMachine("oslo")).must().Credential
	r.enrol(0, 1)
	r.loseLaterBlocks(r.complete(stolen("signer-3", r.old.Height(), kept.Target()), 0, 1).Denials()[0])
	r.world.Run(20 * time.Second)
	r.approve(r.propose(0, stolen("signer-1", r.head().Height())).must(), 2)
	r.await("the approver's removal", func() bool {
		if !r.signers[0].Denials().Stolen(3) || !r.signers[2].Denials().Stolen(3) {
			t.Fatal("the first removal has lapsed")
		}
		return r.head().Authority().Active(1) == nil
	})
}

func TestARemovalIsSealedThoughAKeptMachineHasGone(t *testing.T) {
	c := newCluster(t, 5)
	kept := c.enrol(0, 2)
	p := c.propose(1, stolen("signer-0", 0, kept...)).must()
	c.revoke(3, kept[1]).must()
	c.settle()
	c.submit(2, c.approve(p, 2)).must()
	c.check(c.gate(kept[0]))
}
