package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// A release is approved after the vote on a change that ends its approvals, so the log can never take it.
// Replicas that were down never hear of it, and one of them proposes the released denial.
func TestG3AReleaseThatCanNoLongerBeSealedStallsNothing(t *testing.T) {
	c := newCluster(t, 5)
	targets := c.enrol(2, 2)
	c.settle()
	c.signers[0].node.Crash()
	c.lockSigners(func() { c.approve(c.propose(1, needApprovals(3)).must(), 2) })
	c.stopReplicas()
	c.world.Intercept = nil
	release := trust.Release{Signer: 0, Before: 1}
	for _, s := range c.signers[1:] {
		c.check(s.feed.Deny(trust.NewReleaseDenial(release, c.net.Approve(release.Statement(c.net.ID)))))
	}
	c.withholdReleases()
	c.startReplicas()
	c.await("the change", func() bool { return c.head().Authority().Epoch > 0 })
	c.world.Run(5 * time.Second)
	c.world.Intercept = nil
	for _, r := range c.replicas {
		c.check(r.Feed().Deny(c.denialOfZero(targets[0])))
	}
	c.revoke(1, targets[1]).must()
	c.awaitGone(targets...)
}

func (c *cluster) withholdReleases() {
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool { return m.Kind() != new(wire.Released).Kind() }
}
