package signer

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/admit"
)

// permitFor makes a permit at signer 0 that may revoke some machines a day.
func (c *cluster) permitFor(limit uint32) trust.PublicKey {
	created := expect[admit.Created](c)
	spec := admit.PermitSpec{Label: "mdm", Scopes: trust.ScopeRevoke | trust.ScopeSuspend, RevocationsPerDay: limit, PerDay: 1, TokenLifetime: time.Hour}
	c.signers[0].CreatePermit(admit.PermitRequest{PermitSpec: spec, Lifetime: time.Hour, RequestKey: "1"}, func(p admit.Created, _ ledger.Receipt, err error) { created.done(p, err) })
	key := created.must().Key
	c.settle()
	return key
}

func TestASharedPermitKeepsToItsLimitInRandomRuns(t *testing.T) {
	const limit, machines = 6, 24
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, random := newCluster(t, 4), rand.New(rand.NewPCG(seed, 0))
			targets, permit := c.enrol(1, machines), c.permitFor(limit)
			for step := 0; step < 30 && len(targets) > 3; step++ {
				s := c.signers[random.IntN(3)]
				switch choice := random.IntN(8); {
				case choice == 0:
					c.world.Heal()
				case choice == 1:
					c.world.Heal()
					c.world.Isolate(s.node)
				case choice < 4 || step < 4:
					s.AcceptPermit(permit, func(ledger.Receipt, error) {})
					c.world.Run(time.Second)
				default:
					some := 1 + random.IntN(3)
					s.RevokeFor(targets[:some], Motive{Permit: permit}, func(ledger.Receipt, error) {})
					targets = targets[some:]
				}
				c.world.Run(time.Duration(random.IntN(3)*random.IntN(3)) * 100 * time.Millisecond)
			}
			c.world.Heal()
			c.world.Run(time.Minute)
			if revoked := machines - c.head().Summary.Machines; revoked > limit {
				t.Errorf("a permit for %d machines has revoked %d", limit, revoked)
			}
		})
	}
}

func TestOneSignerCanUseASharedPermitsWholeDay(t *testing.T) {
	c := newCluster(t, 4)
	targets, permit := c.enrol(1, 7), c.permitFor(6)
	c.accept(1, permit)
	c.accept(2, permit)
	for _, target := range targets[:6] {
		c.revokeAt(2, permit, target).must()
	}
	c.settle()
	c.want(c.revokeAt(0, permit, targets[6]).wait(), admit.ErrNotPermitted)
}

func TestASilentSignerKeepsItsShareOfAPermitAndNoMore(t *testing.T) {
	c := newCluster(t, 4)
	targets, permit := c.enrol(1, 8), c.permitFor(6)
	c.world.Isolate(c.signers[0].node)
	accepted := expect[ledger.Receipt](c)
	c.signers[1].AcceptPermit(permit, accepted.done)
	c.want(accepted.wait(), ErrUnshared)
	c.world.Heal()
	c.world.Run(time.Minute)
	c.accept(1, permit)

	c.world.Isolate(c.signers[0].node)
	tooMany := expect[ledger.Receipt](c)
	c.signers[1].RevokeFor(targets[4:], Motive{Permit: permit}, tooMany.done)
	c.want(tooMany.wait(), ErrUncharged)
	for _, target := range targets[:3] { // the refused request has cost nothing
		c.revokeAt(1, permit, target).must()
	}
	c.want(c.revokeAt(1, permit, targets[3]).wait(), ErrUncharged)
}

func TestASuspensionAtTwoSignersCountsOnce(t *testing.T) {
	c := newCluster(t, 4)
	targets, permit := c.enrol(1, 2), c.permitFor(2)
	c.accept(1, permit)
	for id := range 2 {
		suspended := expect[ledger.Receipt](c)
		c.signers[id].Suspend(targets[:1], Motive{Permit: permit}, suspended.done)
		suspended.must()
		c.settle()
	}
	c.revokeAt(0, permit, targets[1]).must()
}

func TestARefusedRequestGivesTheOthersTheirSharesBack(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c := newCluster(t, 4)
		targets, permit := c.enrol(1, 9), c.permitFor(10)
		c.accept(1, permit)
		c.accept(2, permit)
		c.world.Isolate(c.signers[2].node)
		tooMany := expect[ledger.Receipt](c)
		c.signers[0].RevokeFor(targets[1:], Motive{Permit: permit}, tooMany.done)
		c.want(tooMany.wait(), ErrUncharged)
		if restarts {
			c.stopAndStart(0)
			c.world.Run(time.Minute)
		}
		c.world.Run(roomKept + time.Second)
		c.stopReplicas()
		c.signers[1].RevokeFor(targets[:3], Motive{Permit: permit}, func(ledger.Receipt, error) {})
		if !c.signers[1].view.Denials().Blocks(targets[2]) {
			t.Errorf("the second signer cannot use its share (after a restart of the first: %v)", restarts)
		}
	}
}
