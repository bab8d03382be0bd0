package signer

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/sim/simtest"
)

// A thief has signer 0's key. It shows any signer holds on any ticket, while the others change the authority and restart.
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
					hold := trust.Hold{Ticket: trust.Ticket(random.IntN(2 * budget)), Machine: targets[1+random.IntN(9)].Ref()}
					_ = c.signers[1+random.IntN(5)].feed.Deny(c.net.SignHold(hold))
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

// spoiltRemoval is the thief's, as the successor of signer 1. Its vouch for the machine that it keeps is forged.
func (c *cluster) spoiltRemoval() (*proposal.Proposal, trust.Target) {
	kept := c.enrol(1, 1)[0]
	p := trusttest.Must(c.signers[0].Draft(stolen("signer-1", 0, kept)))
	p.Change().Revouches[0].Vouch[0]++
	c.check(p.Approve(c.net.Signers[0].Signing))
	return p, kept
}

func TestNobodyApprovesAForgedVouchAndOneThatWasApprovedHoldsNoRemovalBack(t *testing.T) {
	c := newCluster(t, 7)
	p, _ := c.spoiltRemoval()
	_, err := c.signers[2].Approve(p)
	c.want(err, trust.ErrBadSignature)

	c.signers[0].node.Crash()
	c.check(p.Approve(c.net.Signers[2].Signing)) // as careless approvers might
	c.check(p.Approve(c.net.Signers[3].Signing))
	c.check(c.signers[2].feed.Deny(p.Denials()[0]))
	c.approve(c.propose(4, stolen("signer-0", 0)).must(), 5, 6)
	c.await("the thief's removal", func() bool { return c.head().Authority().Active(0) == nil })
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
