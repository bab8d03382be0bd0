package signer

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/health"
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
			c.submit(0, c.propose(0, d).must()).must()
		})
	}
}

func TestAnApprovalThatIsGivenAgainCountsEverywhere(t *testing.T) {
	c := newCluster(t, 5, threeApprove)
	p := c.propose(0, setSecret(7)).must()
	c.awaitApprovals(1, 1)
	c.check(c.signers[0].Discard(p))
	c.awaitApprovals(1, 0)
	c.stored(c.signers[1])
	c.signers[1].node.Crash()
	c.approve(p, 0)
	c.awaitApprovals(2, 1)
	c.signers[0].node.Crash()
	c.signers[1].node.Restart()
	c.awaitApprovals(1, 1)

	// The first approval, sent again, does not displace the second.
	c.signers[1].ask(c.mailFrom(3, &wire.Proposed{Proposal: *p}))
	if listed := c.signers[1].Proposals(); len(listed) != 1 || slices.Equal(listed[0].Proposal.Approvals[0].Signatures, p.Approvals[0].Signatures) {
		t.Fatalf("it holds %+v", listed)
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
	c.check(c.signers[2].mayVouch())
}

// Whatever a restored signer has forgotten, and whatever its clock says, only its last word on a proposal counts.
func TestARestoredSignerRevivesNoApprovalThatItTookBack(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// before and after the backup, and once restored: d discards the first proposal, and a approves it. D and A are for the second, and r restarts.
		before, after, restored string
		skew                    time.Duration
	}{
		"another discard":          {"", "d", "D", 0},
		"another approval":         {"D", "d", "A", 0},
		"an older second approval": {"da", "d", "D", 0},
		"the same discard":         {"d", "a", "d", 0},
		"another, and a restart":   {"", "d", "Dr", 0},
		"the same, and a restart":  {"d", "a", "dr", 0},
		"a slow clock":             {"", "da", "d", -time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7, threeApprove)
			s, targets := c.signers[1], c.enrol(0, 4)
			first := c.approve(c.propose(0, Draft{Revoke: targets[:2]}).must(), 1)
			second := c.approve(c.propose(0, Draft{Revoke: targets[2:]}).must(), 1)
			failed := "" // the discards that found no quorum
			do := func(steps string) {
				for _, step := range steps {
					if p := map[rune]*proposal.Proposal{'d': first, 'D': second}[step]; p != nil {
						if !c.discard(1, p) {
							failed += string(step)
						}
					} else if step == 'r' {
						c.stored(s)
						s.node.Restart()
					} else {
						c.approve(map[rune]*proposal.Proposal{'a': first, 'A': second}[step], 1)
					}
					c.world.Run(time.Second)
				}
			}
			counted := func(want bool) {
				t.Helper()
				c.world.Run(3 * health.Round)
				for i, other := range c.signers {
					if h := other.findHeld(digestOf(first)); h.approvedBy(1) != want {
						t.Fatalf("signer %d counts the approvals of %v", i, h.approvers())
					}
				}
			}
			do(test.before)
			c.stored(s)
			backup := s.db.Clone()
			do(test.after)
			c.stopReplicas()
			s.node.Skew = test.skew
			s.restartWith(backup)
			do(test.restored)
			c.startReplicas()
			do(failed)
			counted(false)
			c.stored(c.signers[2])
			c.signers[2].node.Restart()
			counted(false)
			s.node.Skew = 0
			do("a")
			counted(true)
		})
	}
}

func TestARestoreAloneTakesNoApprovalBack(t *testing.T) {
	c := newCluster(t, 7, threeApprove)
	s, p := c.signers[1], c.approve(c.propose(0, setSecret(7)).must(), 1)
	c.check(s.Discard(p))
	c.stored(s)
	backup := s.db.Clone()
	c.approve(p, 1)
	c.world.Run(time.Second)
	s.restartWith(backup)
	c.world.Run(3 * health.Round)
	for i, other := range c.signers {
		if listed := other.Proposals(); len(listed) != 1 || len(listed[0].Proposal.Approvals) != 2 {
			t.Errorf("signer %d has %+v", i, listed)
		}
	}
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
