package signer

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// These tests race discards and releases against a signer that was away.

func (c *cluster) mustDiscard(signer int, p *proposal.Proposal) {
	c.t.Helper()
	if !c.discard(signer, p) {
		c.t.Fatal("the discard was not confirmed")
	}
}

func (c *cluster) stop(signer int) {
	c.stored(c.signers[signer])
	c.signers[signer].node.Crash()
}

// starve lets a signer have mail and summaries, but no blocks.
func (c *cluster) starve(signer int) {
	c.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		switch m.(type) {
		case *wire.Blocks, *wire.Manifest, *wire.Receipt:
			return to != c.signers[signer].node
		}
		return true
	}
}

func TestADiscardedApprovalCompletesNoRelease(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"a machine that saw the discard": false, "a machine that has restarted since": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			targets := c.enrol(0, 2)
			peer, p := c.hermit(targets[1]), c.propose(0, Draft{Release: "signer-3"}).must()
			c.awaitApprovals(1, 1)
			c.stop(1)
			c.mustDiscard(0, p)
			c.await("the discard's block", func() bool { return peer.Height() == c.head().Height() })
			if c.stopReplicas(); restarts {
				peer.Restart()
			}
			c.revoke(3, targets[0])
			c.await("the denial", func() bool { return peer.Feed.Denials().Blocks(targets[0]) })
			c.signers[1].node.Restart()
			c.approve(p, 1)
			if c.world.RunUntil(10*time.Second, func() bool { return !restarts && !peer.Feed.Denials().Blocks(targets[0]) }) || !peer.Feed.Denials().Blocks(targets[0]) {
				t.Fatal("the revoked machine is back in")
			}
			c.startReplicas()
			c.awaitGone(targets[0])
			if len(c.entries(trust.KindRelease)) > 0 {
				t.Error("the release is sealed")
			}
			c.settle()
			c.submit(2, c.approve(p, 1, 2)).must()
		})
	}
}

func TestAReturningSignerRevivesNoDiscardedApprovalsThatWouldNowBeEnough(t *testing.T) {
	c := newCluster(t, 5, threeApprove)
	targets := c.enrol(0, 2)
	p := c.approve(c.propose(0, Draft{Revoke: targets}).must(), 1)
	c.mustDiscard(0, p)
	c.mustDiscard(1, p)
	c.enact(needApprovals(2), 0, 1, 2)
	c.signers[2].ask(c.mailFrom(4, &wire.Proposed{Proposal: *p}))
	c.world.Run(3 * health.Round)
	c.check(c.gate(targets[0]))
}

func TestAReturningSignerCompletesNothingUnaskedWithAnApprovalThatWasDiscarded(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(0, 2)
	p := c.propose(0, Draft{Revoke: targets}).must()
	c.awaitApprovals(3, 1)
	c.stop(3)
	c.mustDiscard(0, p)
	c.settle()
	again := c.propose(1, Draft{Revoke: targets}).must()
	c.starve(3)
	c.signers[3].node.Restart()
	c.world.Run(time.Second)
	c.signers[1].mail.Broadcast(&wire.Proposed{Proposal: *again})
	c.world.Run(health.Round)
	c.world.Intercept = nil
	c.settle()
	c.world.Run(3 * health.Round)
	c.check(c.gate(targets[0]))
	c.awaitApprovals(3, 1)
}

func TestADiscardSparesAProposalThatSharesAStatement(t *testing.T) {
	t.Parallel()
	releasing := func(cutOff uint64) Draft {
		d := stolen("signer-3", cutOff)
		d.Edit.Remove[0].Release = true
		return d
	}
	for name, test := range map[string]struct {
		wrong, right Draft
		// old has both approved as 0.9.0 did, with one signature for one statement.
		old bool
	}{
		"a corrected removal":          {releasing(1), releasing(0), false},
		"a corrected removal of 0.9.0": {releasing(1), releasing(0), true},
		"the release alone":            {releasing(0), stolen("signer-3", 0), false},
		"a forgotten release":          {stolen("signer-3", 0), releasing(0), false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			c.enrol(3, 1)
			s := c.signers[0]
			propose := func(d Draft) *proposal.Proposal {
				if !test.old {
					return c.propose(0, d).must()
				}
				p := trusttest.Must(s.Draft(d))
				p.Approvals = make([]proposal.Approval, 1)
				for _, statement := range p.Statements() {
					p.Approvals[0].Signatures = append(p.Approvals[0].Signatures, s.cfg.Signing.Sign(statement))
				}
				return trusttest.Must(s.Import(p)).Proposal
			}
			wrong, right := propose(test.wrong), propose(test.right)
			c.mustDiscard(0, wrong)
			c.world.Run(2 * health.Round)
			if listed := c.signers[1].Proposals(); len(listed) != 1 || listed[0].Proposal.ID() != right.ID() {
				t.Fatalf("the open proposals are %+v", listed)
			}
			c.submit(1, c.approve(right, 1)).must()
			if released := len(c.entries(trust.KindRelease)) > 0; released != (right.Release != nil) {
				t.Errorf("a release is sealed: %t", released)
			}
		})
	}
}

func TestARemovalThatWasDiscardedAndVoidedIsNeitherEnforcedNorRenewed(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"a machine that saw the discard": false, "a machine that has restarted since": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			targets := c.enrol(3, 2)
			peer, p := c.hermit(targets[1]), c.propose(0, stolen("signer-3", 0)).must()
			c.awaitApprovals(1, 1)
			c.world.Isolate(c.signers[1].node)
			c.mustDiscard(0, p)
			c.submit(2, c.approve(c.propose(0, setBudget(9)).must(), 2)).must()
			if c.await("the change", func() bool { return peer.Height() == c.head().Height() }); restarts {
				peer.Restart()
			}
			c.approve(p, 1)
			if removal := c.signers[1].Denials().Removals()[0]; restarts {
				c.check(peer.Feed.Deny(removal))
			} else {
				c.want(peer.Feed.Deny(removal), trust.ErrDiscarded)
			}
			c.world.Heal()
			c.world.Run(time.Minute)
			c.check(c.gate(targets[0]))
			if peer.Feed.Denials().Suspends(3) || slices.ContainsFunc(c.signers, func(s *testSigner) bool { return s.Denials().Suspends(3) || len(s.Proposals()) > 0 }) {
				t.Error("the removal is in force, or proposed again")
			}
		})
	}
}

func TestARemovalThatIsOutStandsThoughAnApprovalWasDiscarded(t *testing.T) {
	c := newCluster(t, 4)
	d := stolen("signer-3", 0)
	d.Edit.Remove[0].Release = true
	p := c.propose(0, d).must()
	c.world.Isolate(c.signers[1].node)
	c.mustDiscard(0, p)
	sealed := c.submit(1, c.approve(p, 1))
	c.world.Heal()
	if sealed.must(); len(c.entries(trust.KindRelease)) > 0 {
		t.Error("its release is sealed too")
	}
}

func TestAnApprovalOnAnOldDiskCountsOrShowsAsDiscardedAfterARestart(t *testing.T) {
	c := newCluster(t, 5, threeApprove)
	s, p := c.signers[1], c.approve(c.propose(0, setBudget(7)).must(), 1)
	c.stored(s)
	backup := s.db.Clone()
	c.mustDiscard(1, p)
	c.stopReplicas()
	s.restartWith(backup)
	c.approve(p, 1)
	c.stop(1)
	s.node.Restart()
	c.startReplicas()
	c.world.Run(3 * health.Round)
	if review := trusttest.Must(s.Review(p)); len(review.Proposal.Approvals) != 2 && !review.OwnRetracted {
		t.Error("the approval is lost without a trace")
	}
	c.submit(2, c.approve(p, 1, 2)).must()
}

func TestAnImageWithAnApprovalUndoesNoLaterDiscard(t *testing.T) {
	c := newCluster(t, 5, threeApprove)
	s, p := c.signers[1], c.propose(0, setBudget(7)).must()
	c.stopReplicas()
	c.stop(1)
	s.node.Restart()
	p = c.approve(p, 1)
	c.stored(s)
	image := s.db.Clone()
	c.startReplicas()
	c.rest()
	c.mustDiscard(1, p)
	s.restartWith(image)
	c.world.Run(3 * health.Round)
	if !trusttest.Must(s.Review(p)).OwnRetracted {
		t.Error("the approval is back")
	}
}

// This is an expected failure. Nodes of 0.9.0 keep such a release, and refuse its signer's revocations.
func TestASignerThatWasOutOfReachSendsNoVoidRelease(t *testing.T) {
	c := newCluster(t, 4)
	c.hermit(c.enrol(0, 1)[0])
	p := c.propose(0, Draft{Release: "signer-3"}).must()
	c.awaitApprovals(1, 1)
	c.stop(1)
	c.mustDiscard(0, p)
	c.world.Isolate(c.signers[1].node)
	c.signers[1].node.Restart()
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		if _, isRelease := m.(*wire.Released); isRelease {
			simtest.ExpectedFailure(t)("the release was sent")
		}
		return true
	}
	c.approve(p, 1)
	c.world.Run(5 * time.Second)
	c.world.Heal()
	c.world.Run(time.Minute)
	c.revoke(3, c.enrol(0, 1)[0]).must()
}

func TestAReleaseThatIsCompletedOutOfReachNeedsNoReplica(t *testing.T) {
	c := newCluster(t, 4)
	peer, p := c.hermit(c.enrol(0, 1)[0]), c.propose(0, Draft{Release: "signer-3"}).must()
	c.stopReplicas()
	c.stop(1)
	c.signers[1].node.Restart()
	c.approve(p, 1)
	c.await("the release", func() bool { return peer.Feed.Denials().From(3) == 1 })
}

func TestAReturningSignerDoesNotRenewADenialThatWasReleased(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	c.world.Isolate(c.signers[3].node)
	revoked := c.revoke(3, target)
	for _, d := range []Draft{{Release: "signer-3"}, refill("signer-3")} {
		c.submit(1, c.approve(c.propose(0, d).must(), 1)).must()
		c.world.Run(time.Second)
	}
	c.world.Run(time.Minute) // its links end, so it gets both blocks at once
	c.world.Heal()
	c.want(revoked.wait(), ErrOverruled)
	c.settle()
	c.check(c.gate(target))
	c.wantLapsed(true) // the approvers may never have seen the denial
	c.revoke(3, target).must()
	c.wantLapsed(false)
}

func TestADiscardEndsAForgottenApprovalThatTheLastReleaseGave(t *testing.T) {
	c := newCluster(t, 4)
	d := stolen("signer-3", 0)
	d.Edit.Remove[0].Release = true
	s := c.signers[1]
	old := trusttest.Must(s.Draft(d))
	old.Approvals = []proposal.Approval{{Signer: 1}}
	for _, statement := range old.Statements() {
		old.Approvals[0].Signatures = append(old.Approvals[0].Signatures, s.cfg.Signing.Sign(statement))
	}
	c.mustDiscard(1, c.propose(1, d).must())
	c.settle()
	c.wantCounted(false, "the discard", old)
}

// Signers of 0.9.0 keep a void release, and vote for no denial that it covers.
func TestSignersThatKeepAReleaseWhichTheLeaderLacksStallNothing(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	c.withholdReleases()
	release := trust.Release{Signer: 3, Before: 1}
	for _, s := range c.signers[:3] {
		c.check(s.feed.Deny(trust.NewReleaseDenial(release, c.net.Approve(release.Statement(c.net.ID)))))
	}
	c.revoke(3, target)
	c.world.Run(time.Second)
	c.admit(0, c.net.NewMachine("depot")).must()
}
