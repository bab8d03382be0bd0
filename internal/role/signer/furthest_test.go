package signer

import (
	"net/netip"
	"slices"
	"testing"

	"meshlock/internal/core/trust"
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
func TestOnlyARevocationIsApprovedInAnEpochThatLostBlocksBegan(t *testing.T) {
	r := newRack(t, "oslo", "rome")
	k := r.signers[0].ledger.Directory().Slot(1)
	r.enact(needApprovals(3), 0, 1)
	witness := r.loseBlocks()
	r.want(r.propose(1, stolen("signer-0", 1)).wait(), ErrBehind)
	for i := range 3 {
		r.propose(i, Draft{Revoke: []trust.Target{k.Target()}}).must()
	}
	r.await("the machine to enforce it", func() bool { return witness.Feed.Blocklist().Blocks(k.Target()) })
}
