package signer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/sim/simtest"
)

// A thief has signer 0's key. It shows any signer denials of any epoch and date, while the others change the authority and restart.
func TestS4AThiefsDenialsStallNothingAndCostNoMoreThanItsBudgetAcrossChanges(t *testing.T) {
	t.Parallel()
	const budget = 2
	changes := []Draft{setSecret(9), needApprovals(4), retire("signer-0"), setBudget(1)}
	for seed := range simtest.Seeds(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, random := startCluster(t, trusttest.New(1, 7, budgetOf(budget)), seed), rand.New(rand.NewPCG(seed, 0))
			targets := c.enrol(1, 10)
			c.signers[0].node.Crash()
			c.signers[6].node.Crash() // so every other vote is needed
			p := c.propose(1, changes[seed%4]).must()
			steal := func() {
				for range random.IntN(5) {
					epoch, to := c.head().Authority().Epoch+random.Uint32N(2), c.signers[1+random.IntN(5)]
					_ = to.feed.Deny(trust.NewDenialIn(epoch, c.net.ID, 0, c.net.Signers[0].Signing, targets[1+random.IntN(9)], random.Uint64N(9)))
					c.world.Run(time.Duration(random.Int64N(int64(20 * time.Millisecond))))
				}
			}
			steal()
			c.approve(p, 2, 3)
			for range 4 {
				steal()
				c.world.Run(time.Second)
			}
			c.signers[4+random.IntN(2)].node.Restart()
			c.world.Run(5 * time.Second)
			c.revoke(1, targets[0]).must()
			if lost := 9 - int(c.head().Summary.Machines); lost > budget {
				t.Errorf("%d machines are revoked for it", lost)
			}
			c.settle()
			c.enact(stolen("signer-0", 0), 1, 2, 3, 4)
		})
	}
}

func TestL2OneSignerThatRefusesAChangeHoldsUpNothingElse(t *testing.T) {
	c := newCluster(t, 5)
	targets := c.enrol(2, 3)
	p := c.propose(1, needApprovals(3)).must()
	c.signers[0].node.Crash()
	c.holdApproved(c.signers[4:], targets[:2]...)
	c.approve(p, 2)
	c.world.Run(time.Second)
	if c.revoke(1, targets[2]).must(); c.head().Authority().Epoch > 0 {
		t.Fatal("the change was sealed")
	}
}

// spoiltRemoval is the thief's, as the successor of signer 1. Its vouch for the machine that it keeps is forged.
func (c *cluster) spoiltRemoval() (*proposal.Proposal, trust.Target) {
	kept := c.enrol(1, 1)[0]
	p := trusttest.Must(c.signers[0].Draft(stolen("signer-1", 0, kept)))
	p.Change.Revouches[0].Vouch[0]++
	c.check(p.Approve(c.net.Signers[0].Signing))
	return p, kept
}

func TestNobodyApprovesAForgedVouchAndOneThatWasApprovedHoldsNoRemovalBack(t *testing.T) {
	c := newCluster(t, 7)
	p, _ := c.spoiltRemoval()
	_, err := c.signers[2].Approve(p)
	c.want(err, trust.ErrBadSignature)

	c.signers[0].node.Crash()
	c.check(p.Approve(c.net.Signers[2].Signing)) // as older programs do
	c.check(p.Approve(c.net.Signers[3].Signing))
	c.check(c.signers[2].feed.Deny(&trust.OldDenial{Kind: trust.DenyRemoval, Change: p.Change, Approvals: p.Votes(0)}))
	c.approve(c.propose(4, stolen("signer-0", 0)).must(), 5, 6)
	c.await("both removals", func() bool { return len(c.head().Authority().ActiveIDs()) == 5 })
}

func TestARemovalThatWaitsForAKeptMachineHoldsNoOtherBackAndStaysInForce(t *testing.T) {
	r := newRack(t, "oslo")
	kept := r.admit(3, r.net.NewMachine("oslo")).must().Credential
	r.enrol(0, 1)
	p := trusttest.Must(r.signers[0].Draft(stolen("signer-3", r.old.Height(), kept.Target())))
	r.check(p.Approve(r.net.Signers[0].Signing))
	r.check(p.Approve(r.net.Signers[1].Signing))
	r.loseLaterBlocks(&trust.OldDenial{Kind: trust.DenyRemoval, Change: p.Change, Approvals: p.Votes(0)})
	r.world.Run(20 * time.Second)
	r.approve(r.propose(0, stolen("signer-1", r.head().Height())).must(), 2)
	r.await("the approver's removal", func() bool {
		if slices.ContainsFunc([]*testSigner{r.signers[0], r.signers[2]}, func(s *testSigner) bool { return !s.Denials().Suspends(3) }) {
			t.Fatal("the first removal has lapsed")
		}
		return r.head().Authority().Active(1) == nil
	})
}

func TestARemovalThatItsThiefApprovedIsRenewedWithoutIt(t *testing.T) {
	c := newCluster(t, 5)
	p := c.propose(1, stolen("signer-0", 0)).must()
	c.lockSigners(func() { c.approve(c.propose(2, setBudget(20)).must(), 3) })
	c.approve(p, 0)
	c.world.Run(time.Second)
	c.signers[0].node.Crash()
	c.world.Intercept = nil
	c.await("the removal", func() bool { return c.head().Authority().Active(0) == nil })
}

func TestASignerThatStartsAgainInItsProcessKeepsTheDenialsThatItsDiskLost(t *testing.T) {
	c := newCluster(t, 4)
	s, targets := c.signers[0], c.enrol(0, 1)
	last, disk := s.Signer, s.db.Clone()
	c.stopReplicas()
	c.revoke(0, targets...)
	s.restartWith(disk)
	s.Inherit(last)
	c.startReplicas()
	c.awaitGone(targets...)
}
