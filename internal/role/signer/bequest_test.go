package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// withholdNotices leaves each notice with the signer that is given it.
func (c *cluster) withholdNotices() {
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		return m.Kind() != new(wire.Notices).Kind() && m.Kind() != new(wire.ExtendedNotices).Kind()
	}
}

// noticeOfZero is signer 0's notice against a machine.
func (c *cluster) noticeOfZero(target trust.Target) trust.Notice {
	return new(trust.Notices).Revocation(c.net.ID, 0, c.net.Signers[0].Signing, target, 1)
}

func TestANoticeThatMissedTheHeirIsSealed(t *testing.T) {
	for spent := range 3 { // of the heir's own budget
		c := newCluster(t, 5, budgetOf(2))
		targets := c.enrol(2, 4)
		if spent > 0 {
			c.revoke(1, targets[2:2+spent]...).must()
		}
		c.signers[0].node.Crash()
		c.withholdNotices()
		c.check(c.signers[4].feed.Notify(c.noticeOfZero(targets[0])))
		c.check(c.signers[4].feed.Notify(trust.NewRevokeNotice(c.net.ID, 0, c.net.Signers[0].Signing, targets[1])))
		c.enact(retire("signer-0"), 1, 2)
		c.world.Intercept = nil
		c.awaitGone(targets[:2]...)
	}
}

func TestAKeyThatShowsEachSignerOtherNoticesStillHasOneBudget(t *testing.T) {
	c := newCluster(t, 5, budgetOf(2))
	targets := c.enrol(2, 7)
	c.signers[0].node.Crash()
	c.withholdNotices()
	for i, target := range targets {
		c.check(c.signers[4-i/2].feed.Notify(c.noticeOfZero(target)))
	}
	c.enact(retire("signer-0"), 1, 2)
	c.world.Intercept = nil
	for range 2 {
		c.world.Run(time.Minute)
		if left := c.head().Summary.Machines; left != 5 {
			t.Fatalf("%d machines are left", left)
		}
		c.signers[1].node.Restart()
	}
}

func TestABequestNeedsTheRetiredKeyAndACurrentOne(t *testing.T) {
	c := newCluster(t, 5)
	targets := c.enrol(2, 1)
	c.enact(retire("signer-0"), 1, 2)
	bequeath := func(to int, n trust.Notice, claimed, by trust.SignerID) {
		m := &wire.Bequest{Notice: n}
		m.Signature = c.net.Signers[by].Sealing.Sign(m.Statement(c.net.ID))
		c.signers[to].receiveBequest(claimed, m)
		c.world.Run(5 * time.Second)
	}
	genuine := c.noticeOfZero(targets[0])
	bequeath(1, genuine, 0, 0)
	bequeath(1, genuine, 3, 0)
	bequeath(2, genuine, 3, 3)
	bequeath(1, trust.NewRevokeNotice(c.net.ID, 0, c.net.Signers[3].Signing, targets[0]), 3, 3)
	bequeath(1, trust.NewRevokeNotice(c.net.ID, 1, c.net.Signers[1].Signing, targets[0]), 3, 3)
	bequeath(1, trust.Notice{Kind: trust.NoticeRevoke, Signer: 99, Targets: targets}, 3, 3)
	bequeath(1, trust.Notice{Kind: trust.NoticeRevoke}, 3, 3)
	c.check(c.gate(targets[0]))
	bequeath(1, genuine, 3, 3)
	c.awaitGone(targets[0])
}
