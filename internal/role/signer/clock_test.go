package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

func TestASlowSignerKeepsTokensToTheNetworksTime(t *testing.T) {
	c := newCluster(t, 4)
	expired := c.token(1, TokenSpec{Uses: 1, Depot: "north", Lifetime: time.Minute})
	c.signers[1].node.Skew = -72 * time.Hour
	c.world.Run(2 * time.Minute)
	c.want(c.joinNew(expired, "north").wait(), trust.ErrTokenExpired)
	fresh := c.token(1, TokenSpec{Uses: 2, Depot: "north", Lifetime: time.Minute})
	c.joinNew(fresh, "north").must()
	c.world.Run(61 * time.Second)
	c.want(c.joinNew(fresh, "north").wait(), trust.ErrTokenExpired)
}

func TestTheBudgetShownIsWhatASignerCanRevokeAlone(t *testing.T) {
	c := newCluster(t, 4, func(a *trust.Authority) { a.Policy.Budget = 2 })
	own, targets := c.signers[0], c.enrol(0, 4)
	for i, target := range targets[:3] {
		c.world.Isolate(own.node)
		overtaken := c.revoke(0, target)
		c.revoke(1+i, target).must()
		c.world.Heal()
		_ = overtaken.wait() // either way it has cost nothing
		c.settle()
	}
	if logged, shown := c.head().Budget(0), own.Status().Budget; logged != 2 || shown != 0 {
		t.Errorf("the log has a budget of %d, and status shows %d", logged, shown)
	}
	c.want(c.revoke(0, targets[3]).wait(), trust.ErrBudgetSpent)
}
