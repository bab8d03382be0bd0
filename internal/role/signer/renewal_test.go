package signer

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/role/signer/rows"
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

func TestSignersVoteForNoChangeThatEndsAnApprovedDenialWhichTheCoordinatorIgnores(t *testing.T) {
	c := newCluster(t, 5)
	targets := c.enrol(2, 2)
	p := c.propose(1, needApprovals(3)).must()
	c.signers[0].node.Crash()
	c.holdApproved(c.signers[3:], targets[0])
	changed := c.submit(2, c.approve(p, 2))
	c.world.Run(10 * time.Second)
	if c.revoke(1, targets[1]).must(); c.head().Authority().Epoch > 0 {
		t.Fatal("the change was sealed")
	}
	c.want(c.signers[3].Proposals()[0].Problem, trust.ErrEndsDenial)
	c.world.Intercept = nil
	changed.must()
	c.want(c.gate(targets[0]), trust.ErrNoSuchMachine)
}

func TestARetirementThatWasDraftedBeforeADenialStillRevokesFirst(t *testing.T) {
	c := newCluster(t, 5)
	targets := c.enrol(2, 1)
	p := c.propose(1, retire("signer-0")).must()
	c.stopReplicas()
	c.denyAndDie(targets...)
	c.startReplicas()
	if c.submit(2, c.approve(p, 2)).must(); c.head().Holds(targets[0]) {
		t.Fatal("the machine is back in")
	}
}

func TestWhatIsDeniedAfterTheVoteOnAChangeThatEndsItIsApprovedAgain(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change Draft
		deny   func(*cluster, trust.Target)
	}{
		"approved": {needApprovals(3), func(c *cluster, t trust.Target) { c.approve(c.propose(3, Draft{Revoke: []trust.Target{t}}).must(), 4) }},
		"removal":  {needApprovals(3), func(c *cluster, _ trust.Target) { c.approve(c.propose(3, stolen("signer-0", 0)).must(), 4) }},
	} {
		t.Run(name, func(t *testing.T) {
			change, deny, c := c.change, c.deny, newCluster(t, 5)
			target := c.enrol(0, 1)[0]
			c.lockSigners(func() { c.approve(c.propose(1, change).must(), 2) })
			deny(c, target)
			c.world.Run(time.Second)
			c.world.Intercept = nil
			c.await("the log to shut it out", func() bool {
				k := c.newest().ledger.Directory().Target(target)
				return c.head().Authority().Epoch > 0 && (k == nil || c.head().Authority().Honours(k) != nil)
			})
		})
	}
}

func TestG3WhatIsDeniedAfterTheVoteOnACutInTheBudgetStaysBlocked(t *testing.T) {
	c := newCluster(t, 5)
	targets := c.enrol(0, 1)
	c.lockSigners(func() { c.approve(c.propose(1, setBudget(0)).must(), 2) })
	revoked := c.revoke(0, targets...)
	c.world.Run(time.Second)
	c.world.Intercept = nil
	c.want(revoked.wait(), trust.ErrBudgetSpent)
	c.settle()
	for i, s := range c.signers {
		if set := s.Denials(); !set.Blocks(targets[0]) || !slices.Equal(set.Trouble().Unsealed, targets) {
			t.Errorf("signer %d reports %+v", i, set.Trouble())
		}
	}
}

func TestARevocationIsSubmittedAgainWithTheApprovalsThatStillCount(t *testing.T) {
	c := newCluster(t, 5)
	targets := c.enrol(2, 1)
	c.lockSigners(func() { c.approve(c.propose(1, retire("signer-0")).must(), 2) })
	p := c.approve(c.propose(1, Draft{Revoke: targets}).must(), 0)
	c.world.Run(20 * time.Second) // every signer has had its turn
	sealed := c.submit(3, c.approve(p, 3))
	c.world.Intercept = nil
	sealed.must()
}

func TestAStricterRemovalIsSealedAfterAWeakerOne(t *testing.T) {
	for _, weaker := range []Draft{retire("signer-0"), stolen("signer-0", 1)} {
		c := newCluster(t, 5)
		thiefs := c.enrol(0, 1)[0]
		c.lockSigners(func() { c.approve(c.propose(1, weaker).must(), 2) })
		c.approve(c.propose(3, stolen("signer-0", 0)).must(), 4)
		c.world.Run(time.Second)
		c.world.Intercept = nil
		c.await("the correction", func() bool {
			if c.gate(thiefs) == nil {
				t.Fatal("the thief's machine is back in")
			}
			return c.head().Authority().Epoch == 2
		})
		c.settle()
		c.enact(stolen("signer-0", 1), 1, 2)
		c.world.Run(time.Minute)
		c.check(c.gate(thiefs))
	}
}

func TestARetirementThatAVouchOvertookAfterItsDenialIsWrittenAgain(t *testing.T) {
	c := newCluster(t, 5)
	var late *result[Admitted]
	c.lockSigners(func() { late = c.admit(0, c.net.NewMachine("depot")) })
	c.approve(c.propose(1, retire("signer-0")).must(), 2)
	c.world.Intercept = nil
	c.await("the retirement", func() bool { return c.head().Authority().Active(0) == nil })
	c.check(c.gate(late.must().Credential.Target()))
}

func TestARemovalGetsAnotherHeirIfItsOwnHasGone(t *testing.T) {
	c := newCluster(t, 7)
	machines := c.enrol(0, 2)
	c.lockSigners(func() { c.approve(c.propose(1, retire("signer-6")).must(), 2, 3) })
	p := trusttest.Must(c.signers[5].Draft(stolen("signer-0", 0)))
	p.Change = c.net.Remove(0, 6, 0, true).Change
	c.approve(p, 3, 4, 5)
	c.world.Run(time.Second)
	c.world.Intercept = nil
	c.await("the removal", func() bool { return c.head().Authority().Active(0) == nil })
	c.want(c.gate(machines[0]), trust.ErrVouchCutOff)
}

func TestD5AnySignerSealsARemovalThatIsOnlyADenial(t *testing.T) {
	c := newCluster(t, 5)
	u := c.net.Remove(0, 1, 0, true)
	c.check(c.replicas[0].Feed().Deny(&trust.OldDenial{Kind: trust.DenyRemoval, Change: u.Change, Approvals: u.Approvals}))
	c.await("the removal", func() bool { return c.head().Authority().Active(0) == nil })
}

// loseLaterBlocks puts every server back to before some admissions, and leaves a denial with them.
func (r *rack) loseLaterBlocks(d *trust.OldDenial) {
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

func TestARetirementAfterARecoveryRevokesAMachineThatJoinedInTheLostBlocks(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"alone", "with approvals", "by its address, before it rotated"} {
		t.Run(how, func(t *testing.T) {
			r := newRack(t, "oslo")
			m := r.net.NewMachine("oslo")
			k := r.admit(0, m).must().Credential
			d := trust.NewDenial(r.net.ID, 3, r.net.Signers[3].Signing, k.Target(), 1)
			if how == "with approvals" {
				d = &trust.OldDenial{Kind: trust.DenyApproved, Targets: d.Targets}
				d.Approvals = r.net.Approve(d.Statement(r.net.ID))
			} else if how != "alone" {
				d = trust.NewDenial(r.net.ID, 3, r.net.Signers[3].Signing, trust.StandIn(k.Slot, r.head().Roster.Entry(k.Slot), r.head().Height()).Target(), 1)
			}
			r.send(trust.NewRotation(r.net.ID, m.Identity, k.Target(), 1, r.net.NewMachine("oslo").Application.NodeKey, k.Address)).must()
			r.settle()
			r.loseLaterBlocks(d)
			if r.enact(retire("signer-3"), 0, 1); r.head().Holds(k.Target()) {
				t.Fatal("it is back in")
			}
		})
	}
}

func TestARemovalIsRenewedAfterARecoveryAndWaitsForTheMachineThatItKeeps(t *testing.T) {
	r := newRack(t, "oslo")
	kept := r.admit(3, r.net.NewMachine("oslo")).must().Credential
	r.enrol(0, 1)
	p := trusttest.Must(r.signers[0].Draft(stolen("signer-3", r.old.Height(), kept.Target())))
	r.check(p.Approve(r.net.Signers[0].Signing))
	r.check(p.Approve(r.net.Signers[1].Signing))
	r.loseLaterBlocks(&trust.OldDenial{Kind: trust.DenyRemoval, Change: p.Change, Approvals: p.Votes(0)})
	r.world.Run(20 * time.Second)
	if open := r.signers[2].Proposals(); len(open) != 1 || open[0].Proposal.Missing() > 0 || open[0].Problem == nil || !r.signers[2].Denials().Suspends(3) {
		t.Fatalf("the open proposals are %+v", open)
	}
	r.send(trust.NewRestoration(r.head().Summary.Recovered(), kept))
	r.await("the removal", func() bool { return r.head().Authority().Active(3) == nil })
	r.check(r.gate(kept.Target()))
}

func TestOldBackupsRevokeNothingForANoticeThatMayHaveBeenPardoned(t *testing.T) {
	c, targets := upgraded(t, 0)
	c.enrol(2, 1)
	for signer, s := range c.signers[:2] {
		s.restartWith(storeOf050(c, signer))
		for range 2 {
			c.world.Run(10 * time.Second)
			s.node.Restart()
		}
	}
	if c.world.Run(time.Minute); !c.head().Holds(targets[0]) {
		t.Fatal("it is revoked, and nobody has approved that")
	}
}

func TestASignersEarlierApprovalOfAChangeDoesNotEndItsNotice(t *testing.T) {
	c, targets := upgraded(t, 0)
	c.enrol(2, 1)
	open := c.propose(1, Draft{Edit: proposal.Edit{Refill: []string{"signer-2"}}}).must()
	c.world.Run(time.Second)
	old, row := storeOf050(c, 1), rows.Key(proposalPrefix, digestOf(open))
	var batch kv.Batch
	batch.Set(row, trusttest.Must(c.signers[1].db.Get(row)))
	c.check(old.Write(&batch))
	c.signers[1].restartWith(old)
	c.world.Run(30 * time.Second)
	c.approve(open, 2) // which holds no notice
	if c.world.Run(10 * time.Second); !c.signers[1].Denials().Blocks(targets[0]) {
		t.Error("the notice has ended by its holder's own approval")
	}
}

func TestASignerStaysStoppedWhenAnothersRemovalIsProposedToo(t *testing.T) {
	c := newCluster(t, 5)
	for _, name := range []string{"signer-2", "signer-1", "signer-3"} {
		c.propose(4, retire(name)).must()
	}
	c.world.Run(2 * health.Round)
	c.want(c.admit(2, c.net.NewMachine("depot")).wait(), ErrStopped)
	c.enrol(1, 1)
	c.enrol(3, 1)
}

func TestAThiefWhoNamesEachSignerFirstStopsOnlyOne(t *testing.T) {
	c := newCluster(t, 5)
	c.signers[4].node.Crash()
	for id, s := range c.signers[:4] {
		p := &proposal.Proposal{Kind: proposal.KindChange, Proof: c.head().Epochs, Change: c.net.Remove(trust.SignerID(id), 4, 0, false).Change}
		c.check(p.Approve(c.net.Signers[4].Signing))
		s.receiveProposal(p)
	}
	c.world.Run(2 * health.Round)
	if stopped := slices.DeleteFunc(slices.Clone(c.signers[:4]), func(s *testSigner) bool { return !s.Status().Stopped }); len(stopped) != 1 {
		t.Errorf("%d signers are stopped", len(stopped))
	}
}

func TestARetiredSignerGetsTheReceiptOfItsRetirement(t *testing.T) {
	c := newCluster(t, 5)
	c.enrol(0, 1)
	c.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		return to != c.signers[0].node || m.Kind() != new(wire.Receipt).Kind()
	}
	receipt := c.enact(retire("signer-0"), 1, 2)
	c.await("its block", func() bool { return c.signers[0].state().Head() == receipt.Head })
	c.world.Run(5 * time.Second)
	c.world.Intercept = nil
	saved := expect[struct{}](c)
	c.signers[0].AwaitSaved(receipt.Head.Height, func(err error) { saved.done(struct{}{}, err) })
	saved.must()
}

func TestARetirementDoesNotWaitForAnApproverThatHasGoneDown(t *testing.T) {
	c := newCluster(t, 7)
	targets := c.enrol(2, 1)
	p := c.approve(c.propose(1, retire("signer-0")).must(), 2)
	c.stopReplicas()
	c.denyAndDie(targets...)
	c.startReplicas()
	c.signers[2].node.Crash()
	if c.submit(3, c.approve(p, 3)).must(); c.head().Holds(targets[0]) {
		t.Fatal("the machine is back in")
	}
}
