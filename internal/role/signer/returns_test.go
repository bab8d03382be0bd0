package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
)

// spendTickets has signer 0 spend some tickets, in a network that returns one a minute.
func spendTickets(t *testing.T, count int) *cluster {
	c := newCluster(t, 4)
	c.enact(Draft{Edit: proposal.Edit{ReturnsPerDay: new(24 * 60)}}, 0, 1)
	c.revoke(0, c.enrol(1, count)...).must()
	return c
}

func (c *cluster) wantBudgetAfter(span time.Duration, want int) {
	c.t.Helper()
	if c.world.Run(span); c.head().Budget(0) != want {
		c.t.Fatalf("at %v the budget is %d, want %d", c.world.Elapsed(), c.head().Budget(0), want)
	}
}

func TestSpentTicketsReturnOneAnIntervalUpToTheBudget(t *testing.T) {
	c := spendTickets(t, 2)
	epoch := c.head().Authority().Epoch
	c.signers[0].node.Crash() // it need not be running
	c.wantBudgetAfter(55*time.Second, 14)
	c.wantBudgetAfter(10*time.Second, 15)
	c.wantBudgetAfter(50*time.Second, 15)
	c.wantBudgetAfter(10*time.Second, 16)
	c.wantBudgetAfter(5*time.Minute, 16)
	if c.head().Authority().Epoch != epoch || len(c.entries(trust.KindReturn)) != 2 {
		t.Errorf("there are %d returns, and the epoch is %d", len(c.entries(trust.KindReturn)), c.head().Authority().Epoch)
	}
}

func TestNoWallClockAndNoRestartBringsATicketBackEarly(t *testing.T) {
	c := spendTickets(t, 1)
	for i, s := range c.signers {
		s.node.Skew = 24 * time.Hour
		c.stopAndStart(i)
	}
	c.wantBudgetAfter(55*time.Second, 15)
	c.wantBudgetAfter(30*time.Second, 16)
}

func TestAChangeDoesNotRestartTheWaitForAReturn(t *testing.T) {
	c := spendTickets(t, 1)
	c.world.Run(40 * time.Second)
	c.enact(setSecret(1), 1, 2)
	c.wantBudgetAfter(25*time.Second, 16)
}

func TestOnlyARefillStartsTheReturnsOfAReleasedSigner(t *testing.T) {
	c := spendTickets(t, 1)
	c.enact(Draft{Release: "signer-0"}, 1, 2)
	c.wantBudgetAfter(5*time.Minute, 0)
	c.enact(refill("signer-0"), 1, 2)
	c.revoke(0, c.enrol(1, 1)...).must()
	c.wantBudgetAfter(65*time.Second, 16)
}

func TestVotersThatHoldAKeysRemovalReturnItNoTicket(t *testing.T) {
	c := spendTickets(t, 1)
	c.dropRevocations()
	for _, s := range c.signers[2:] {
		// A drafter that has yet to see the hold sealed puts an order for that machine first.
		denials := c.complete(stolen("signer-0", 0), 2, 3).Denials()
		c.check(s.feed.Deny(denials[len(denials)-1].(*trust.Removal)))
	}
	c.wantBudgetAfter(5*time.Minute, 15)
}

func TestASignerSpendsItsOlderTicketsFirst(t *testing.T) {
	c := newCluster(t, 4)
	c.revoke(0, c.enrol(1, 8)...).must()
	c.enact(refill("signer-0"), 1, 2)
	c.revoke(0, c.enrol(1, 1)...).must()
	if last := c.entries(trust.KindHold)[8].Update.Hold; last.Ticket >= 16 {
		t.Errorf("it signed on ticket %d, which is new", last.Ticket)
	}
}
