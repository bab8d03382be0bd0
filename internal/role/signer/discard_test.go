package signer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/role/signer/shelf"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

func threeApprove(a *trust.Authority) { a.Policy.Approvals = 3 }

func (c *cluster) awaitApprovals(signer, want int) {
	c.t.Helper()
	c.await("the approvals to be counted", func() bool {
		got := 0
		for _, r := range c.signers[signer].Proposals() {
			got += len(r.Proposal.Approvals)
		}
		return got == want
	})
}

func TestADiscardTakesAnApprovalBack(t *testing.T) {
	t.Parallel()
	for name, draft := range map[string]func(*cluster) Draft{
		"change":     func(*cluster) Draft { return setSecret(7) },
		"removal":    func(*cluster) Draft { return retire("signer-4") },
		"revocation": func(c *cluster) Draft { return Draft{Revoke: c.enrol(0, 2)} },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 5, threeApprove)
			d := draft(c)
			file := c.approve(c.propose(0, d).must(), 1)
			c.awaitApprovals(2, 2)
			c.awaitApprovals(3, 2)
			c.signers[3].node.Crash()
			c.check(c.signers[0].Discard(file))
			c.awaitApprovals(2, 1)

			// One that was down hears of it from the others, and a restart forgets nothing.
			c.signers[0].node.Crash()
			c.signers[3].node.Restart()
			c.awaitApprovals(3, 1)
			c.stopReplicas()
			c.stored(c.signers[2])
			c.signers[2].node.Restart()
			if missing := c.approve(file, 2).Missing(); missing != 1 {
				t.Fatalf("%d approvals are missing", missing)
			}
			c.startReplicas()
			c.signers[0].node.Restart()
			c.world.Run(3 * health.Round)
			c.awaitApprovals(3, 2)
			if len(c.signers[0].Proposals()) != 0 {
				t.Fatal("it came back")
			}
			_, err := c.signers[0].Approve(file)
			c.want(err, ErrCancelled)
			again := c.propose(0, d).must()
			if again.ID() == file.ID() {
				t.Fatal("the discarded proposal is made again")
			}
			c.submit(3, c.approve(again, 1, 3)).must()
		})
	}
}

func TestCallingOffARemovalLetsItsSignerAdmitAgain(t *testing.T) {
	c := newCluster(t, 4)
	p := c.propose(0, retire("signer-3")).must()
	c.awaitApprovals(3, 1)
	c.check(c.signers[0].Discard(p))
	c.awaitApprovals(3, 0)
	c.enrol(3, 1)
}

func TestADiscardDoesNotStrandAnApprovedDenial(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(0, 2)
	c.dropSubmissions()
	p := c.approve(c.propose(0, Draft{Revoke: targets}).must(), 1)
	c.world.Run(time.Second)
	c.check(c.signers[0].Discard(p))
	c.world.Run(time.Second)
	for _, s := range c.signers {
		s.node.Restart()
	}
	c.world.Intercept = nil
	c.awaitGone(targets...)
}

func TestASignerThatNeverHeldAProposalHearsOfItsRetraction(t *testing.T) {
	c := newCluster(t, 4)
	c.signers[3].node.Crash()
	file := c.propose(0, setSecret(7)).must()
	c.check(c.signers[0].Discard(file))
	c.world.Run(time.Second)
	c.signers[0].node.Crash()
	c.signers[3].node.Restart()
	c.world.Run(time.Second)
	if missing := c.approve(file, 3).Missing(); missing != 1 {
		t.Fatalf("%d approvals are missing", missing)
	}
}

func TestPaddingDoesNotBringARetractedApprovalBack(t *testing.T) {
	c := newCluster(t, 5, threeApprove)
	file := c.propose(0, retire("signer-2")).must()
	c.awaitApprovals(2, 1)
	c.check(c.signers[0].Discard(file))
	c.awaitApprovals(2, 0)
	file.Approvals = append(file.Approvals, proposal.Approval{Signer: 98}, proposal.Approval{Signer: 99})
	c.signers[2].ask(c.mailFrom(3, &wire.Proposed{Proposal: *file}))
	if len(c.signers[2].Proposals()) != 0 {
		t.Error("the approval counts again")
	}
	c.check(c.signers[2].approver.MayVouch())
}

func TestAProposalThatIsMadeAgainLeavesAtOnce(t *testing.T) {
	c := newCluster(t, 4)
	d := Draft{Revoke: c.enrol(0, 3)}
	for round := range 3 {
		p := c.propose(0, d).must()
		c.world.Run(100 * time.Millisecond)
		for i, s := range c.signers {
			if len(s.Proposals()) != 1 {
				t.Fatalf("in round %d, signer %d lacks it", round, i)
			}
		}
		c.check(c.signers[0].Discard(p))
	}
}

func (c *cluster) startStoppedReplicas() {
	if !c.replicas[0].node.Up() {
		c.startReplicas()
	}
}

// approveUnless returns the proposal with signer 1's approval, or as it was if the signer refuses because it has discarded that.
func (c *cluster) approveUnless(discarded bool, p *proposal.Proposal) *proposal.Proposal {
	review, err := c.signers[1].Approve(p)
	if discarded && errors.Is(err, ErrCancelled) {
		return p
	}
	c.check(err)
	return review.Proposal
}

// Discard returns at once, with any error so far.
func (s *testSigner) Discard(p *proposal.Proposal) (err error) {
	s.Signer.Discard(p, func(refused error) { err = refused })
	return err
}

// discard reports whether the command succeeds in time.
func (c *cluster) discard(signer int, p *proposal.Proposal) (confirmed bool) {
	c.signers[signer].Signer.Discard(p, func(err error) { confirmed = err == nil })
	return c.world.RunUntil(5*time.Second, func() bool { return confirmed })
}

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

// wantCounted checks whether every signer counts an approval of signer 1's when it is handed each of some files.
func (c *cluster) wantCounted(want bool, story string, files ...*proposal.Proposal) {
	c.t.Helper()
	for i, s := range c.signers {
		for _, file := range files {
			review := trusttest.Must(s.Review(file))
			if got := (&shelf.Held{Proposal: *review.Proposal}).ApprovedBy(1); got != want {
				c.t.Fatalf("after %s, signer %d counts the approval: %t", story, i, got)
			}
		}
	}
}

// G2: signer 1 approves and discards two proposals, and is put back on old disks, with and without the coordinator.
// Once it has caught up, an approval stands on every signer until it is discarded, and a discard stands for good.
func TestG2AConfirmedDiscardStandsOnAnyOldDisk(t *testing.T) {
	for seed := range simtest.Seeds(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, c := rand.New(rand.NewPCG(seed, 2)), startCluster(t, trusttest.New(1, 4, threeApprove), seed)
			s := c.signers[1]
			proposals := []*proposal.Proposal{c.propose(0, Draft{Revoke: c.enrol(0, 2)}).must(), c.propose(0, retire("signer-3")).must()}
			files, lastWord, story := [2][]*proposal.Proposal{}, map[int]bool{}, ""
			discarded := map[int]bool{}
			c.world.Run(time.Second)
			backups := []*kvtest.Memory{kvtest.NewMemory()}
			for range 10 {
				outage, which := random.IntN(3) == 0, random.IntN(2)
				if outage {
					story += "outage, "
					c.stopReplicas()
				}
				if random.IntN(2) == 0 {
					story += "restore, "
					s.restartWith(backups[random.IntN(len(backups))].Clone())
					c.world.Run(time.Second)
				}
				switch {
				case random.IntN(2) == 0:
					story += fmt.Sprint("approve ", which, ", ")
					files[which], lastWord[which] = append(files[which], c.approveUnless(discarded[which], proposals[which])), !discarded[which]
				case s.shelf.Get(proposals[which].Digest()) != nil:
					story += fmt.Sprint("discard ", which, ", ")
					if confirmed := c.discard(1, proposals[which]); !confirmed && !outage {
						t.Fatalf("after %s the discard fails", story)
					}
					discarded[which], lastWord[which] = true, false
				}
				c.startStoppedReplicas()
				c.settle()
				c.world.Run(2 * health.Round)
				for i, approved := range lastWord {
					c.wantCounted(approved, story, append(files[i], proposals[i])...)
				}
				c.stored(s)
				backups = append(backups, s.db.Clone())
			}
		})
	}
}

func TestOnlyItsSignerDiscardsAnApproval(t *testing.T) {
	c := newCluster(t, 5, threeApprove)
	file := c.approve(c.propose(0, retire("signer-3")).must(), 1)
	c.send(c.steal(3, trust.NewRecord(&trust.Cancel{Mandate: file.Digest()}))).must()
	c.settle()
	c.wantCounted(true, "another's discard", file)
}

func TestAChangeThatIsCompletedAsItsApprovalIsDiscardedWaitsForAnother(t *testing.T) {
	c := newCluster(t, 4)
	file := c.propose(1, Draft{Edit: proposal.Edit{Budget: new(uint32(7))}}).must()
	c.world.Isolate(c.signers[2].node)
	if !c.discard(1, file) {
		t.Fatal("the discard was not confirmed")
	}
	complete := c.approve(file, 2)
	c.world.Heal()
	c.signers[3].ask(c.mailFrom(2, &wire.Proposed{Proposal: *complete}))
	c.world.Run(3 * health.Round)
	c.wantCounted(false, "the discard", complete)
	c.submit(3, c.approve(complete, 3)).must()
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

func TestASignerThatIsBehindCompletesNoDenialWithADiscardedApproval(t *testing.T) {
	t.Parallel()
	for name, draft := range denialsOf {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 5)
			machine := c.enrol(0, 1)[0]
			p := c.propose(2, draft(machine)).must()
			c.world.Isolate(c.signers[1].node)
			c.mustDiscard(2, p)
			complete := c.approve(p, 1)
			late := c.submit(1, complete)
			c.stopReplicas()
			c.startReplicas()
			c.world.Heal()
			c.want(late.wait(), trust.ErrTooFewApprovals)
			c.want(c.send(complete.Updates()[0]).wait(), trust.ErrDiscarded)
			c.stopAndStart(1)
			c.world.Run(time.Minute)
			for i, s := range c.signers {
				if s.blockedOrGone(machine) || c.outByTheLog(machine) || s.Denials().Len() > 0 {
					t.Fatalf("signer %d has the machine out", i)
				}
			}
			c.submit(3, c.approve(complete, 3)).must()
		})
	}
}

// The replicas get no denial, and so stand for a leader that works with the thief.
func TestAStolenApproverCallsOffNoDenialThatAQuorumEnforces(t *testing.T) {
	c := newCluster(t, 4)
	machine := c.enrol(0, 1)[0]
	p := c.complete(Draft{Revoke: []trust.Target{machine}}, 2, 3)
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool { return m.Kind() != wire.Deny(p.Denials()[0]).Kind() }
	for _, s := range c.signers[:3] {
		c.check(s.feed.Deny(p.Denials()[0]))
	}
	c.send(c.steal(3, trust.NewRecord(&trust.Cancel{Mandate: p.Digest()})))
	if c.world.Run(20 * time.Second); len(c.entries(trust.KindCancel)) > 0 || !c.signers[0].blockedOrGone(machine) {
		t.Fatal("the denial was called off")
	}
	c.world.Intercept = nil
	c.check(c.replicas[0].Feed().Deny(p.Denials()[0]))
	c.awaitGone(machine)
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

func TestAReleaseThatALaggingSignerCompletesWithADiscardedApprovalWaitsForAnother(t *testing.T) {
	c := newCluster(t, 4)
	p := c.propose(0, Draft{Release: "signer-3"}).must()
	c.world.Isolate(c.signers[1].node)
	c.mustDiscard(0, p)
	late := c.submit(1, c.approve(p, 1))
	c.world.Heal()
	c.want(late.wait(), trust.ErrTooFewApprovals)
	if c.world.Run(time.Minute); c.head().Summary.Tickets(3).Halted {
		t.Fatal("the release is sealed")
	}
	if c.signers[3].Denials().Frozen(3) {
		t.Fatal("the release stops its signer")
	}
	c.submit(2, c.approve(p, 2)).must()
}

func TestADiscardCallsOffACompleteChangeThatIsHeldBack(t *testing.T) {
	c := newCluster(t, 4)
	cards := []trust.Signer{c.net.NewSigner(), c.net.NewSigner(), c.net.NewSigner()}
	p := c.approve(c.propose(0, Draft{Edit: proposal.Edit{AddSigners: cards}}).must(), 1)
	added := c.submit(1, p)
	c.wantHeld(cards[0].Name)
	c.mustDiscard(0, p)
	c.want(added.wait(), trust.ErrTooFewApprovals)
	c.addSigner(4, kvtest.NewMemory())
	if c.world.Run(time.Minute); c.head().Authority().Epoch > 0 {
		t.Error("it is sealed")
	}
}

func TestADiscardThatFindsNoQuorumIsLoggedAfterARestart(t *testing.T) {
	c := newCluster(t, 5, threeApprove)
	p := c.approve(c.propose(0, setBudget(7)).must(), 1)
	c.rest()
	c.stopReplicas()
	if c.discard(1, p) {
		t.Fatal("it is confirmed without a quorum")
	}
	c.stopAndStart(1)
	c.startReplicas()
	c.world.Run(time.Minute)
	c.wantCounted(false, "the restart", p)
}

func TestADiscardSparesAProposalThatSharesAnAction(t *testing.T) {
	t.Parallel()
	releasing := func(cutOff uint64) Draft {
		d := stolen("signer-3", cutOff)
		d.Edit.Remove[0].Release = true
		return d
	}
	for name, test := range map[string]struct{ wrong, right Draft }{
		"a corrected removal": {releasing(1), releasing(0)},
		"the release alone":   {releasing(0), stolen("signer-3", 0)},
		"a forgotten release": {stolen("signer-3", 0), releasing(0)},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			c.enrol(3, 1)
			wrong, right := c.propose(0, test.wrong).must(), c.propose(0, test.right).must()
			c.mustDiscard(0, wrong)
			c.world.Run(2 * health.Round)
			if listed := c.signers[1].Proposals(); len(listed) != 1 || listed[0].Proposal.ID() != right.ID() {
				t.Fatalf("the open proposals are %+v", listed)
			}
			c.submit(1, c.approve(right, 1)).must()
			if released := c.head().Summary.Tickets(3).BurntIn > 0; released != test.right.Edit.Remove[0].Release {
				t.Errorf("a release is sealed: %t", released)
			}
		})
	}
}
