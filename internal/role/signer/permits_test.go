package signer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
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
		c.signers[0].Book().Fetch(permit, wire.TokenWanted{Uses: 1}, admit.Idempotency{Key: key}, func(admit.Fetched, error) {})
		crashAfter(moment)
		again, twin := expect[admit.Fetched](c), expect[admit.Fetched](c)
		c.signers[0].Book().Fetch(permit, wire.TokenWanted{Uses: 1}, admit.Idempotency{Key: key}, again.done)
		c.signers[0].Book().Fetch(permit, wire.TokenWanted{Uses: 1}, admit.Idempotency{Key: key}, twin.done)
		if again.must().Token.Grant != twin.must().Token.Grant {
			t.Errorf("%s has two tokens", key)
		}
		c.joinNew(twin.must().Token, "york").must()
	}
	for moment, target := range targets {
		c.signers[0].RevokeFor([]trust.Target{target}, motive, func(ledger.Receipt, error) {})
		crashAfter(moment)
		c.revokeFor(motive, target).must()
	}
	c.rest()
	if tokens := len(c.entries(trust.KindTokens)); tokens != moments || slices.ContainsFunc(targets, c.head().Holds) {
		t.Errorf("the log has %d tokens, or a machine is in", tokens)
	}
	if holds := len(c.entries(trust.KindHold)); holds != len(targets) {
		t.Errorf("%d revocations have spent %d tickets", len(targets), holds)
	}
}

// On a busy log, word of a block often comes just before the block.
func TestAPermitRevokesWhileItsSignerIsABlockBehind(t *testing.T) {
	c := newCluster(t, 4)
	targets, mdm := c.enrol(1, 1), Motive{Permit: c.mdmPermit()}
	c.signers[0].sealer.Outrun(c.head().Height() + 1)
	c.revokeFor(mdm, targets...).must()
}

func TestAPermitIsChargedOnTheDayThatItActs(t *testing.T) {
	c := newCluster(t, 4)
	targets, mdm := c.enrol(1, 3), Motive{Permit: c.mdmPermit()}
	c.propose(0, Draft{Revoke: targets[:2], Motive: mdm}).must()
	c.world.Run(time.Minute)
	for _, s := range c.signers {
		s.node.Skew = 24 * time.Hour
	}
	for _, r := range c.replicas {
		r.node.Skew = 24 * time.Hour
	}
	c.world.Run(time.Minute)
	c.revokeFor(mdm, targets[:2]...).must()
	c.want(c.revokeFor(mdm, targets[2]).wait(), admit.ErrNotPermitted)
}

func TestARetryOnAnotherSignerIsFree(t *testing.T) {
	c := newCluster(t, 4)
	targets, mdm := c.enrol(1, 5), Motive{Permit: c.mdmPermit(), Reason: "INC-1"}
	c.revoke(1, targets[:3]...).must()
	c.rest()
	for range 2 {
		c.revokeFor(mdm, targets[:3]...).must()
	}
	c.revokeFor(mdm, targets[3:]...).must()
}

func TestAPermitThatHasRevokedIsNotThenRefusedForAMachineThatHadLeft(t *testing.T) {
	n := trusttest.New(1, 4)
	leaver := n.Enrol(0, "york", 1)[0]
	left := []trust.Target{n.Credential(leaver).Target()}
	n.Commit(n.Leave(leaver))
	c := startCluster(t, n, 1)
	targets, mdm := c.enrol(1, 2), Motive{Permit: c.mdmPermit()}
	c.revokeFor(mdm, targets...).must()
	for range 2 {
		noted := expect[ledger.Receipt](c)
		c.signers[0].KeepOut(proposal.Revoke, left, mdm, noted.done)
		noted.must()
	}
	if logged := c.entries(trust.KindSought); len(logged) != 1 {
		t.Errorf("the request is logged %d times", len(logged))
	}
}
