package signer

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestG4AFloodOfDenialsRevokesOneBudgetAndLeavesNothingBlocked(t *testing.T) {
	const budget = 2
	c := newCluster(t, 4, budgetOf(budget))
	targets := c.enrol(2, 6)
	c.signers[0].node.Crash()
	sent := map[trust.Hash]bool{}
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		if d, is := m.(*wire.Denial); is {
			sent[d.ID()] = true
		}
		return true
	}
	for i := range 200 {
		hold := c.denialOfZero(targets[i%len(targets)])
		hold.Motive.Reason[0] = byte(i)
		_ = c.replicas[0].Feed().Deny(c.net.SignHold(*hold)) // most find no room
		c.world.Run(10 * time.Millisecond)
	}
	c.awaitGone(targets[:budget]...)
	c.settle()
	if left, held := c.head().Summary.Machines, c.signers[1].Denials().InForce(); len(sent) > 2*budget || left != 6-budget || held > 0 {
		t.Errorf("%d denials were passed on, %d machines are left, and %d denials are in force", len(sent), left, held)
	}
	c.revoke(2, targets[budget]).must()
}

func TestG3TheLeaderSealsTheDenialOfASignerThatHasDied(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(2, 2)
	c.settle()
	c.stopReplicas()
	c.revoke(0, targets...)
	c.check(c.signers[1].feed.Deny(c.signers[0].Denials().Open()[0]))
	c.signers[0].node.Crash()
	c.startReplicas()
	c.awaitGone(targets[0])
	if spent := c.head().Summary.Tallies[0].Spent; spent != 1 || len(c.entries(trust.KindHold)) != 1 {
		t.Fatalf("its signer has spent %d", spent)
	}
	c.signers[0].node.Restart()
	if receipt := c.revoke(0, targets...).must(); receipt.Update == (trust.Hash{}) || receipt.Outcomes[0].Refusal != 0 {
		t.Fatalf("the repeated command gets %+v", receipt)
	}
}

func TestBeforeTheSwitchOneSignersRevocationIsEnforcedAndSealedWhenTheRulesAllow(t *testing.T) {
	for _, rules := range []uint32{1, trust.RulesRecords} {
		c := newCluster(t, 4, func(a *trust.Authority) { a.Policy.Rules = rules })
		targets := c.enrol(2, 2)
		peer := c.hermit(targets[1])
		revoked := c.revokeFor(Motive{Reason: "stolen"}, targets[0])
		c.await("its end", func() bool { return peer.Feed.Blocklist().Blocks(targets[0]) || !peer.Store.Head.Holds(targets[0]) })
		if rules == 1 {
			c.submit(2, c.approve(c.propose(1, Draft{Edit: proposal.Edit{Rules: new(uint32(trust.Rules))}}).must(), 2)).must()
		}
		if receipt := revoked.must(); receipt.Update != c.entries(trust.KindDenial)[0].Update.Hash() {
			t.Errorf("the receipt is %+v", receipt)
		}
		if c.rest(); rules > 1 && len(c.entries(trust.KindNote)) != 1 {
			t.Error("the reason is not logged")
		}
	}
}

func TestAReleaseFreezesItsKeyAtOnceAndEndsItsHoldsWhenItIsSealed(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(2, 2)
	c.settle()
	c.stopReplicas()
	blocked := c.revoke(0, targets[0])
	d := c.signers[0].Denials().Open()[0]
	c.check(c.signers[2].feed.Deny(d))
	p := c.propose(1, Draft{Release: "signer-0"}).must()
	if r := trusttest.Must(c.signers[2].Review(p)); len(r.Released) != 1 {
		t.Fatalf("it would release %v", r.Released)
	}
	released := c.submit(2, c.approve(p, 2))
	if list := c.signers[2].Denials(); !list.Blocks(targets[0]) || !errors.Is(c.signers[2].feed.Deny(c.net.SignHold(trust.Hold{Ticket: 15, Machine: targets[1].Ref()})), trust.ErrSignerSuspended) {
		t.Fatal("the machine is let in before the seal, or the key can block another")
	}

	c.signers[0].node.Crash()
	c.dropRevocations() // or the leader would seal the hold first
	c.startReplicas()
	released.must()
	c.world.Intercept = nil
	c.signers[0].node.Restart()
	c.settle()
	if c.check(c.gate(targets[0])); blocked.calls > 0 || c.signers[0].Denials().Len() > 0 || c.signers[0].Denials().Trouble().Any() {
		t.Fatalf("its signer holds %+v", c.signers[0].Denials().All())
	}
	c.want(c.revoke(0, targets[1]).wait(), ErrReleased)
	c.enact(refill("signer-0"), 1, 2)
	c.settle()
	c.revoke(0, targets[1]).must()
}

func TestG3RemovingAStolenSignerRevokesWhatItDeniedUnlessThatIsReleased(t *testing.T) {
	for _, release := range []bool{false, true} {
		c := newCluster(t, 5, budgetOf(2))
		targets := c.enrol(2, 4)
		c.settle()
		c.signers[0].node.Crash()
		c.stopReplicas()
		for _, s := range c.signers[1:] {
			for _, target := range targets {
				_ = s.feed.Deny(c.denialOfZero(target)) // two find no room
			}
		}
		p := c.propose(1, remove(proposal.Removal{Signer: "signer-0", Stolen: true, CutOff: new(uint64), Release: release})).must()
		removed := c.submit(2, c.approve(p, 2))
		for _, s := range c.signers[3:] {
			s.node.Crash()
		}
		c.startReplicas()
		c.await("the denials", func() bool { return c.signers[1].Denials().Stolen(0) })
		for _, s := range c.signers[3:] {
			s.node.Restart()
		}
		removed.must()
		c.settle()
		want := map[bool]uint32{false: 2, true: 4}[release]
		if left, held := c.head().Summary.Machines, c.signers[4].Denials().Len(); left != want || held > 0 {
			t.Fatalf("with release %t, %d machines and %d denials are left", release, left, held)
		}
	}
}

func TestALoneDenialThatAnOlderProgramStoredKeepsBlockingAndIsReported(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(2, 1)
	c.settle()
	old := &trust.OldDenial{Kind: trust.DenyUndated, Targets: targets, Issued: 7}
	old.Signature = c.net.Signers[0].Signing.Sign(old.Statement(c.net.ID))
	c.check(c.signers[0].ledger.KeepDenials(old, nil))
	for range 3 {
		c.world.Run(time.Second)
		c.signers[0].node.Restart()
	}
	c.settle()
	if set := c.signers[0].Denials(); !set.Blocks(targets[0]) || !names(set.Trouble().Stale, targets...) {
		t.Fatalf("it reports %+v", set.Trouble())
	}
	c.revoke(0, targets...).must()
	c.await("the end of the alarm", func() bool { return !c.signers[0].Denials().Trouble().Any() })
}
