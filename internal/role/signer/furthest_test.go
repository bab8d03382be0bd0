package signer

import (
	"net/netip"
	"slices"
	"testing"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/feed/feedtest"
)

// These tests have a signer judge a denial as the machines will, at the furthest head that it knows.

func (c *cluster) nameRelay(machine trust.Target) {
	c.net.State = c.head()
	c.send(c.net.Set(func(s *trust.Settings) {
		s.Relays = []trust.Relay{{Machine: machine, Addresses: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7413")}}}
	})).must()
}

// loseBlocks restores every server, and returns a machine that has the latest head.
func (r *rack) loseBlocks() *feedtest.Node {
	r.grow()
	latest := r.head()
	r.restore(r.snapshot)
	witness := r.run(0, latest)
	r.dialIn(witness)
	r.await("the roster", func() bool {
		return !slices.ContainsFunc(r.signers, func(s *testSigner) bool { return s.feed.Furthest().Height() < latest.Height() })
	})
	return witness
}

func TestASignerThatDeniedARelayUnawaresAsksForApprovals(t *testing.T) {
	c := newCluster(t, 4)
	hub := c.enrol(0, 1)[0]
	c.world.Isolate(c.signers[3].node)
	c.nameRelay(hub)
	first := c.revoke(3, hub)
	c.world.Heal()
	c.want(first.wait(), trust.ErrRelay)
	c.want(c.revoke(3, hub).wait(), trust.ErrRelay)
}

func TestARelayThatWasNamedInLostBlocksTakesApprovals(t *testing.T) {
	r := newRack(t, "oslo", "rome")
	hub := r.signers[0].ledger.Directory().Slot(1).Target()
	r.nameRelay(hub)
	r.loseBlocks()
	r.want(r.revoke(3, hub).wait(), trust.ErrRelay)
}

// Machines take approvals of their newest epoch only.
func TestApprovalsAreCountedByAThresholdThatLostBlocksRaised(t *testing.T) {
	t.Parallel()
	for name, draft := range map[string]func(trust.Target) Draft{
		"revocation": func(machine trust.Target) Draft { return Draft{Revoke: []trust.Target{machine}} },
		"removal":    func(trust.Target) Draft { return stolen("signer-0", 1) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRack(t, "oslo", "rome")
			k := r.signers[0].ledger.Directory().Slot(1)
			r.enact(needApprovals(3), 0, 1)
			witness := r.loseBlocks()
			denied := func(signer int, p *proposal.Proposal) bool { return trusttest.Must(r.signers[signer].Review(p)).Denied }
			p := r.approve(r.propose(1, draft(k.Target())).must(), 2)
			if denied(2, p) {
				t.Fatal("two approvals are called enforced")
			}
			r.want(r.submit(2, p).wait(), trust.ErrTooFewApprovals)
			if !denied(3, r.approve(p, 3)) {
				t.Error("three approvals are not called enforced")
			}
			r.await("the denial", func() bool { return witness.Feed.Blocklist().Refuses(k) != nil })
		})
	}
}

func TestASignerThatLostBlocksAddedIsRemovedAtOnceAndNoOtherChangeIsApproved(t *testing.T) {
	r := newRack(t, "oslo", "rome")
	added := r.net.NewSigner()
	r.enact(Draft{Edit: proposal.Edit{AddSigners: []trust.Signer{added}}}, 0, 1)
	witness := r.loseBlocks()
	for _, d := range []Draft{setBudget(7), retire("signer-0")} {
		r.want(r.propose(1, d).wait(), ErrBehind)
	}
	r.want(r.propose(1, remove(proposal.Removal{Signer: added.Name, Stolen: true, Before: r.trueTime()})).wait(), ErrBehind)
	r.approve(r.propose(1, stolen(added.Name, 1)).must(), 2)
	r.await("the removal", func() bool { return witness.Feed.Blocklist().Stolen(4) })
	r.approveRecovery()
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
	r.rest()
	if !r.signers[0].Denials().Stolen(4) {
		t.Fatal("the removal has lapsed")
	}
	r.enact(stolen(added.Name, 1), 1, 2)
}
