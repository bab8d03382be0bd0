package signer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
)

// mdmPermit lets its holder revoke two machines a day on signer 0, and fetch twenty tokens.
func (c *cluster) mdmPermit(depots ...string) trust.PublicKey {
	spec := admit.PermitSpec{Key: trust.GenerateKey(c.net.Entropy).Public(), Scopes: trust.ScopeRevoke | trust.ScopeTokens, Depots: depots, RevocationsPerDay: 2, PerDay: 20, TokenLifetime: time.Hour}
	spec.Label = spec.Key.String()[:8]
	r := expect[ledger.Receipt](c)
	c.signers[0].Book().IssuePermit(spec, 72*time.Hour, func(_ admit.PermitInfo, receipt ledger.Receipt, err error) { r.done(receipt, err) })
	r.must()
	return spec.Key
}

func (c *cluster) revokeFor(motive Motive, targets ...trust.Target) *result[ledger.Receipt] {
	r := expect[ledger.Receipt](c)
	c.signers[0].RevokeFor(targets, motive, r.done)
	return r
}

func TestAPermitsRevocationsAreCountedByTheLogAndBeginAgainEachDay(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(1, 5)
	c.want(c.revokeFor(Motive{Permit: c.mdmPermit("elsewhere")}, targets[0]).wait(), admit.ErrNotPermitted)
	mdm := Motive{Permit: c.mdmPermit()}
	first, second := c.revokeFor(mdm, targets[0]), c.revokeFor(mdm, targets[1], targets[0])
	c.want(c.revokeFor(mdm, targets[2]).wait(), admit.ErrNotPermitted)
	first.must()
	second.must()

	c.signers[0].restartWith(kvtest.NewMemory())
	c.want(c.revokeFor(mdm, targets[2]).wait(), ErrBehind)
	c.rest()
	c.want(c.revokeFor(mdm, targets[2]).wait(), admit.ErrNotPermitted)
	c.want(c.propose(0, Draft{Revoke: targets[2:3], Motive: mdm}).wait(), admit.ErrNotPermitted)

	for _, s := range c.signers {
		s.node.Skew = 24 * time.Hour
	}
	for _, r := range c.replicas {
		r.node.Skew = 24 * time.Hour
	}
	c.world.Run(time.Minute)
	c.revokeFor(mdm, targets[2], targets[3]).must()
	c.want(c.revokeFor(mdm, targets[4]).wait(), admit.ErrNotPermitted)
	c.check(c.gate(targets[4]))
}

func TestARepeatAfterACrashAtAnyMomentLogsOneTokenAndOneRevocation(t *testing.T) {
	const moments = 20
	c := newCluster(t, 4)
	targets, permit, motive := c.enrol(1, 16), c.mdmPermit(), Motive{Reason: "stolen"}
	crashAfter := func(moment int) {
		c.world.Run(time.Duration(moment*moment) * 200 * time.Microsecond)
		c.signers[0].restartWith(map[bool]*kvtest.Memory{false: c.signers[0].db, true: kvtest.NewMemory()}[moment%3 == 0])
		c.await("the signer is ready", func() bool { return c.signers[0].Status().Ready })
	}
	for moment := range moments {
		key := fmt.Sprint("request ", moment)
		c.signers[0].Book().Fetch(permit, wire.TokenWanted{Uses: 1}, key, func(admit.Fetched, error) {})
		crashAfter(moment)
		again, twin := expect[admit.Fetched](c), expect[admit.Fetched](c)
		c.signers[0].Book().Fetch(permit, wire.TokenWanted{Uses: 1}, key, again.done)
		c.signers[0].Book().Fetch(permit, wire.TokenWanted{Uses: 1}, key, twin.done)
		if again.must().Token.Grant != twin.must().Token.Grant {
			t.Errorf("%s has two tokens", key)
		}
		c.joinNew(twin.must().Token, "york").must()
	}
	for moment, target := range targets {
		c.signers[0].RevokeFor([]trust.Target{target}, motive, func(ledger.Receipt, error) {})
		crashAfter(moment)
		if err := c.revokeFor(motive, target).wait(); errors.Is(err, trust.ErrBudgetSpent) { // a hold that an empty disk had forgotten spent a ticket too
			c.enact(refill("signer-0"), 1, 2)
			c.revokeFor(motive, target).must()
		} else {
			c.check(err)
		}
	}
	c.rest()
	if tokens := len(c.entries(trust.KindTokens)); tokens != moments || slices.ContainsFunc(targets, c.head().Holds) {
		t.Errorf("the log has %d tokens, or a machine is in", tokens)
	}
}

// On a busy log, word of a block often comes just before the block.
func TestAPermitRevokesWhileItsSignerIsABlockBehind(t *testing.T) {
	c := newCluster(t, 4)
	targets, mdm := c.enrol(1, 1), Motive{Permit: c.mdmPermit()}
	c.signers[0].sealer.Outrun(c.head().Height() + 1)
	c.revokeFor(mdm, targets...).must()
}
