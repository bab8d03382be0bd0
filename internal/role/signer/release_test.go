package signer

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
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

func TestAReleaseIsDoneOnlyIfTheLogHasIt(t *testing.T) {
	c := newCluster(t, 4, func(a *trust.Authority) { a.Policy.Budget = 2 })
	targets := c.enrol(0, 3)
	overtaken := c.propose(0, Draft{Release: "signer-3"}).must()
	c.revoke(3, targets[:2]...).must()
	c.revoke(2, targets[2]).must()
	sealed := c.approve(c.propose(0, Draft{Release: "signer-2"}).must(), 1)
	c.submit(1, sealed).must()
	for _, when := range []string{"at once", "after a refill"} {
		c.settle()
		c.submit(0, sealed).must()
		c.want(c.propose(0, Draft{Release: "signer-2"}).wait(), map[string]error{"at once": ErrNothingToDo}[when])
		if review, err := c.signers[0].Review(overtaken); err != nil || review.Done || review.Problem == nil || c.submit(0, overtaken).wait() == nil {
			t.Errorf("%s, a release that nobody approved is done: %+v, %v", when, review, err)
		}
		if _, err := c.signers[0].Draft(Draft{Release: "signer-3"}); errors.Is(err, ErrNothingToDo) {
			t.Errorf("%s, its repeat is done", when)
		}
		c.enact(Draft{Edit: proposal.Edit{Refill: []string{"signer-2", "signer-3"}}}, 0, 1)
	}
}

func (c *cluster) withholdReleases() {
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool { return m.Kind() != new(wire.Released).Kind() }
}
