package signer

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func budgetOf(n uint32) func(*trust.Authority) {
	return func(a *trust.Authority) { a.Policy.Budget = n }
}

func (c *cluster) dropSubmissions() {
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool { return m.Kind() != new(wire.Submit).Kind() }
}

// dropRevocations lets every other update through. The replicas hear no denial either, since the leader would seal it.
func (c *cluster) dropRevocations() {
	c.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		submit, isSubmit := m.(*wire.Submit)
		toReplica := slices.ContainsFunc(c.replicas, func(r *testReplica) bool { return r.node == to })
		return (!isSubmit || submit.Update.Kind != trust.KindHold && submit.Update.Kind != trust.KindOrder) && (wire.DenialIn(m) == nil || !toReplica)
	}
}

func (c *cluster) awaitGone(targets ...trust.Target) {
	c.t.Helper()
	c.await("the seal", func() bool { return !slices.ContainsFunc(targets, c.head().Holds) })
}

// denyAndDie leaves the denials of signer 0 with the other signers, and nothing with the replicas.
func (c *cluster) denyAndDie(targets ...trust.Target) {
	c.dropRevocations()
	c.revoke(0, targets...)
	for _, s := range c.signers[1:] {
		for _, d := range c.signers[0].Denials().Open() {
			c.check(s.feed.Deny(d))
		}
	}
	c.world.Run(time.Second)
	c.signers[0].node.Crash()
	c.world.Run(time.Second)
	c.world.Intercept = nil
}

// denialOfZero is signer 0's hold on a machine, on one of its first tickets, which the slot chooses.
func (c *cluster) denialOfZero(target trust.Target) *trust.Hold {
	return c.net.SignHold(trust.Hold{Ticket: trust.Ticket(target.Slot % c.net.Genesis.Summary.Authority.Policy.Budget), Machine: target.Ref()})
}

// complete gives a proposal the approvals of some signers, none of which hears of it.
func (c *cluster) complete(d Draft, signers ...int) *proposal.Proposal {
	p := trusttest.Must(c.signers[signers[0]].Draft(d))
	for _, signer := range signers {
		c.check(p.Approve(c.net.Signers[signer].Signing))
	}
	return p
}

// names reports whether some references are those of some machines.
func names(refs []trust.Ref, machines ...trust.Target) bool {
	return slices.EqualFunc(refs, machines, trust.Ref.Names)
}

func (c *cluster) withholdDenials() {
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool { return m.Kind() != new(wire.Denial).Kind() }
}

func TestD1EveryRevocationIsOnEveryLinkBeforeItsUpdate(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	c.world.Network = sim.Network{} // so what leaves at once arrives at once
	c.world.Run(time.Second)
	first := map[*sim.Node]wire.Message{}
	c.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		if _, submit := m.(*wire.Submit); (submit || m.Kind() == new(wire.Denial).Kind()) && from == c.signers[1].node && first[to] == nil {
			first[to] = m
		}
		return true
	}
	sealed := c.revoke(1, target)
	if !c.signers[1].Denials().Blocks(target) || sealed.calls > 0 {
		t.Fatal("it is not denied at once, or is said to be saved")
	}
	c.world.Run(time.Microsecond)
	for _, r := range c.replicas {
		if _, denial := first[r.node].(*wire.Denial); !denial {
			t.Errorf("%s first got %T", r.node.Name, first[r.node])
		}
	}
	sealed.must()
}

func TestADenialOfAMachineAboveEveryHeadIsNotSealedOverAndOver(t *testing.T) {
	c := newCluster(t, 4)
	c.enrol(0, 1)
	height := c.head().Height()
	c.check(c.replicas[0].Feed().Deny(c.denialOfZero(trust.Target{Slot: 9, Admitted: 1 << 60})))
	if c.world.Run(5 * time.Second); c.head().Height() > height+1 {
		t.Fatalf("it made %d blocks", c.head().Height()-height)
	}
}

func TestD5AnApprovedDenialIsSealedWithoutItsProposal(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(0, 2)
	d := c.complete(Draft{Revoke: targets}, 0, 1).Denials()[0]
	c.check(c.replicas[0].Feed().Deny(d)) // no signer has its proposal
	c.awaitGone(targets...)
}

func TestAnApprovedRevocationIsSealedOnceHoweverManySubmitIt(t *testing.T) {
	for _, outage := range []time.Duration{0, 40 * time.Second} {
		c := newCluster(t, 5)
		targets := c.enrol(0, 4)
		c.stopReplicas()
		p := c.approve(c.propose(0, Draft{Revoke: targets[:3]}).must(), 1, 2, 3)
		c.world.Run(outage)
		c.startReplicas()
		receipt := c.submit(4, p).must()
		c.world.Run(time.Minute)
		c.settle()
		if sealed := c.entries(trust.KindOrder); len(sealed) != 1 || sealed[0].Update.Hash() != receipt.Update {
			t.Errorf("after an outage of %v, it was sealed %d times", outage, len(sealed))
		}
		c.revoke(2, targets[3]).must()
	}
}

func TestD7ARetirementFirstRevokesWhatItsSignerDenied(t *testing.T) {
	for _, successorDown := range []bool{false, true} {
		c := newCluster(t, 7, budgetOf(2))
		targets := c.enrol(2, 3)
		c.denyAndDie(targets[:2]...)
		c.dropRevocations()
		p := c.propose(1, retire("signer-0")).must()
		if revoked := p.Machines(proposal.Revoke); len(revoked) != 2 || len(trusttest.Must(c.signers[2].Review(p)).LeftOver) != 0 {
			t.Fatalf("it revokes %v", revoked)
		}
		if c.world.Intercept = nil; successorDown {
			c.signers[1].node.Crash()
		}
		c.approve(p, 2, 3)
		c.await("the retirement", func() bool { return c.head().Authority().Active(0) == nil })
		if slices.ContainsFunc(targets[:2], c.head().Holds) || c.head().Budget(1) != 2 {
			t.Fatal("the retirement came first, or the heir paid for it")
		}

		// The key leaks later.
		c.settle()
		_ = c.signers[2].feed.Deny(c.denialOfZero(targets[2])) // its ticket may be spent, which is no error
		c.rest()
		c.check(c.gate(targets[2]))
	}
}

func TestD7ARetirementWaitsForItsRevocationsWhichStayInForce(t *testing.T) {
	c := newCluster(t, 5)
	targets := c.enrol(2, 2)
	stolen := c.newest().ledger.Directory().Target(targets[0])
	c.denyAndDie(targets[0])
	c.dropRevocations()
	retired := c.submit(2, c.approve(c.propose(1, retire("signer-0")).must(), 2))
	if c.world.Run(10 * time.Second); retired.calls > 0 {
		t.Fatal("the retirement did not wait")
	}
	late := c.hermit(targets[1])
	c.await("the denial", func() bool { return late.Feed.Blocklist().Refuses(stolen) != nil })

	c.signers[1].restartWith(kvtest.NewMemory())
	c.world.Intercept = nil
	retired.must()
	c.want(c.gate(targets[0]), trust.ErrNoSuchMachine)
}

func TestRetiringAStolenKeyCutsOffNoMoreThanItsBudget(t *testing.T) {
	c := newCluster(t, 5, budgetOf(2))
	targets := c.enrol(2, 6)
	c.signers[0].node.Crash()
	for _, target := range targets {
		_ = c.signers[1].feed.Deny(c.denialOfZero(target)) // four find no room
	}
	c.enact(retire("signer-0"), 1, 2)
	c.world.Run(10 * time.Second)
	if left, held := c.head().Summary.Machines, c.signers[3].Denials().InForce(); left != 4 || held != 0 {
		t.Fatalf("%d machines and %d denials are left", left, held)
	}
}

func TestG3ADenialThatMissedTheRetirementStaysInForceUntilItIsRevokedOrReleased(t *testing.T) {
	for _, release := range []bool{false, true} {
		c := newCluster(t, 7)
		targets, holder := c.enrol(2, 1), c.signers[4]
		c.signers[0].node.Crash()
		c.withholdDenials()
		c.check(holder.feed.Deny(c.denialOfZero(targets[0])))
		p := c.propose(1, retire("signer-0")).must()
		if r := trusttest.Must(holder.Review(p)); len(r.LeftOver) != 1 || len(r.Released) != 0 {
			t.Fatalf("its holder lists %v as left over, and %v as released", r.LeftOver, r.Released)
		}
		c.submit(3, c.approve(p, 2, 3)).must()
		c.world.Intercept = nil
		c.world.Run(time.Minute)
		holder.node.Restart()
		if c.check(c.gate(targets[0])); !holder.Denials().Blocks(targets[0]) || !names(holder.Denials().Trouble().Stale, targets...) {
			t.Fatalf("it reports %+v", holder.Denials().Trouble())
		}
		if c.settle(); release {
			c.enact(Draft{Release: "signer-0"}, 1, 2)
		} else {
			c.revoke(4, targets[0]).must()
		}
		c.await("the end of the alarm", func() bool { return !holder.Denials().Trouble().Any() && holder.Denials().Len() == 0 })
		if c.head().Holds(targets[0]) != release {
			t.Fatalf("released: %t, but the log has it otherwise", release)
		}
	}
}

func TestG4ARestoredSignerThatOverspendsHasTheFirstDenialToArriveSealedAndTheOtherReported(t *testing.T) {
	c := newCluster(t, 4, budgetOf(2))
	targets := c.enrol(2, 3)
	c.settle()
	old := c.signers[0].db.Clone()
	c.revoke(0, targets[0]).must()
	c.signers[0].node.Crash()
	last := c.net.SignHold(trust.Hold{Ticket: c.head().Summary.Tickets(0).Unspent[0], Machine: targets[1].Ref()})
	c.check(c.replicas[0].Feed().Deny(last))

	c.world.Isolate(c.signers[0].node)
	c.signers[0].restartWith(old)
	later := c.revoke(0, targets[2])
	c.world.Run(4 * time.Second)
	c.world.Heal()
	c.want(later.wait(), trust.ErrBudgetSpent)
	c.awaitGone(targets[1])

	if trouble := c.signers[0].Denials().Trouble(); !names(trouble.Stale, targets[2]) || !c.signers[0].Denials().Blocks(targets[2]) {
		t.Fatalf("it reports %+v", trouble)
	}
	c.revoke(1, targets[2]).must()
	c.await("its end", func() bool { return !c.signers[0].Denials().Trouble().Any() })
}
