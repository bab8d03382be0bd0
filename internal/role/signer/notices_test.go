package signer

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func budgetOf(n uint32) func(*trust.Authority) {
	return func(a *trust.Authority) { a.Policy.Budget = n }
}

func (c *cluster) dropSubmissions() {
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool { return m.Kind() != new(wire.Submit).Kind() }
}

// dropRevocations lets every other update through.
func (c *cluster) dropRevocations() {
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		submit, is := m.(*wire.Submit)
		return !is || submit.Update.Kind != trust.KindRevoke
	}
}

func (c *cluster) awaitGone(targets ...trust.Target) {
	c.t.Helper()
	c.await("the seal", func() bool { return !slices.ContainsFunc(targets, c.head().Holds) })
}

// noticeAndDie leaves the notices of signer 0 with the others, and nothing with the replicas' pools.
func (c *cluster) noticeAndDie(targets ...trust.Target) {
	c.dropRevocations()
	c.revoke(0, targets...)
	c.await("the notices", func() bool { return c.signers[1].Notices().Len() == len(targets) })
	c.signers[0].node.Crash()
	c.world.Run(time.Second)
	c.world.Intercept = nil
}

func TestAnHeirSealsARetiredSignersNotices(t *testing.T) {
	for spent := range 3 { // of the heir's own budget
		c := newCluster(t, 5, budgetOf(2))
		targets := c.enrol(2, 5)
		if spent > 0 {
			c.revoke(1, targets[2:2+spent]...).must()
		}
		c.noticeAndDie(targets[:2]...)
		c.enact(retire("signer-0"), 1, 2)
		c.awaitGone(targets[:2]...)

		// The key leaks later.
		leaked := new(trust.Notices).Revocation(c.net.ID, 0, c.net.Signers[0].Signing, targets[4], 1)
		c.want(c.signers[1].feed.Notify(leaked), trust.ErrNotSigner)
		c.settle()
		c.check(c.gate(targets[4]))
	}
}

func TestAnHeirSpreadsARetiredSignersNoticeWhileItCannotBeSealed(t *testing.T) {
	c := newCluster(t, 5)
	targets := c.enrol(2, 2)
	stolen := c.newest().ledger.Directory().Target(targets[0])
	c.noticeAndDie(targets[0])
	c.dropRevocations()
	c.submit(2, c.approve(c.propose(1, retire("signer-0")).must(), 2)).must()
	c.world.Run(time.Second)
	late := c.hermit(targets[1])
	c.await("the notice", func() bool { return late.Feed.Notices().Denies(late.Store.Head, stolen) != nil })

	c.signers[1].restartWith(kv.NewMemory())
	c.world.Intercept = nil
	c.awaitGone(targets[0])
}

func TestARetirementThatLeavesNoticesWaitsForTheHeir(t *testing.T) {
	c := newCluster(t, 7)
	target := c.enrol(2, 1)[0]
	c.noticeAndDie(target)
	p := c.propose(1, retire("signer-0")).must()
	c.signers[1].node.Crash()
	c.approve(p, 2, 3)
	if c.world.Run(10 * time.Second); c.head().Authority().Active(0) == nil {
		t.Fatal("the notice was left to a signer that is down")
	}
	c.signers[1].node.Restart()
	c.awaitGone(target)
}

func TestRetiringAStolenKeyCutsOffNoMoreThanItsBudget(t *testing.T) {
	c := newCluster(t, 5, budgetOf(2))
	targets := c.enrol(2, 6)
	c.signers[0].node.Crash()
	for i, target := range targets {
		c.check(c.signers[1].feed.Notify(new(trust.Notices).Revocation(c.net.ID, 0, c.net.Signers[0].Signing, target, int64(1+i))))
	}
	c.enact(retire("signer-0"), 1, 2)
	c.awaitGone(targets[:2]...)
	c.world.Run(10 * time.Second)
	if left, held := c.head().Summary.Machines, c.signers[3].Notices().Len(); left != 4 || held != 0 {
		t.Fatalf("%d machines and %d notices are left", left, held)
	}
}

func TestAnApprovedNoticeOutlivesItsApprover(t *testing.T) {
	c := newCluster(t, 5)
	targets := c.enrol(2, 2)
	c.dropRevocations()
	c.approve(c.propose(0, Draft{Revoke: targets}).must(), 1)
	c.await("the notice", func() bool { return c.signers[2].Notices().Len() == 1 })
	c.submit(2, c.approve(c.propose(1, retire("signer-0")).must(), 2)).must()
	c.world.Run(time.Second)
	c.world.Intercept = nil
	c.awaitGone(targets...)
}

func TestARestoredSignerThatOverspendsSealsItsEarlierNotice(t *testing.T) {
	c := newCluster(t, 4, budgetOf(2))
	targets := c.enrol(2, 3)
	c.settle()
	old := c.signers[0].db.Clone()
	c.revoke(0, targets[0]).must()
	c.noticeAndDie(targets[1])

	c.world.Isolate(c.signers[0].node)
	c.signers[0].restartWith(old)
	later := c.revoke(0, targets[2])
	c.world.Run(2 * NoticeDelay)
	c.world.Heal()
	c.want(later.wait(), trust.ErrBudgetSpent)
	c.awaitGone(targets[1])

	// The one that did not fit is put to the other signers.
	c.await("the proposal", func() bool { return len(c.signers[1].Proposals()) == 1 })
	c.approve(c.signers[1].Proposals()[0].Proposal, 1)
	c.awaitGone(targets[2])
}

// Older nodes cannot read a later round's pardon, and would block the other machine for ever.
func TestAFirstPardonIsNotGivenALaterRound(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(0, 2)
	c.dropSubmissions()
	blocked := func(n int) func() bool {
		return func() bool { return len(c.signers[1].Notices().Blocked(c.head(), 0)) == n }
	}
	first := c.revoke(0, targets[0])
	c.await("the notice", blocked(1))
	c.submit(2, c.approve(c.propose(1, Draft{Pardon: targets[:1]}).must(), 2)).must()
	c.want(first.wait(), ErrPardoned)
	c.revoke(0, targets...)
	c.await("both notices", blocked(2))
	if p, err := c.signers[1].Draft(Draft{Pardon: targets}); err == nil {
		t.Fatalf("both are pardoned in round %d", p.Round)
	}
	for i, round := range []uint32{1, 0} {
		if p, err := c.signers[1].Draft(Draft{Pardon: targets[i : i+1]}); err != nil || p.Round != round {
			t.Fatalf("machine %d alone: %+v, %v", i, p, err)
		}
	}
}
