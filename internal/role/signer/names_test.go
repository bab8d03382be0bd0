package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func calledBy(n *trusttest.Network, m *trusttest.Machine, name, depot string) *trusttest.Machine {
	renamed := *m
	renamed.Application = trust.NewApplication(n.ID, m.Identity, name, depot, m.Application.NodeKey, m.Application.Address)
	return &renamed
}

func TestNewNamesAreNotPaddedAndStoredOnesStayValid(t *testing.T) {
	n := trusttest.New(1, 4)
	stored := calledBy(n, n.NewMachine("x"), "old\u00a0", "york\u00a0")
	n.Commit(n.Admit(0, stored))
	c := startCluster(t, n, 1)
	for _, name := range []string{"web1\u00a0", "\u2003web1", "web1\u3000", "Rene\u0301", "\u212aiosk", "--dry-run", "-h", "100.64.0.1", "::ffff:100.64.0.1", "::FFFF:6440:1"} {
		c.want(c.admit(1, calledBy(n, n.NewMachine("x"), name, "hq")).wait(), trust.ErrBadName)
	}
	c.want(c.admit(1, n.NewMachine("hq\u00a0")).wait(), trust.ErrBadName)
	c.want(c.issue(1, TokenSpec{Uses: 1, Depot: "hq\u00a0", Lifetime: time.Hour}).wait(), trust.ErrBadName)
	c.want(c.admit(1, n.NewMachine("Malmo\u0308")).wait(), trust.ErrBadName)
	c.admit(1, stored).must()
	c.admit(1, calledBy(n, n.NewMachine("x"), "-1 a\u00a0b", "york\u00a0")).must()
	c.joinNew(c.depotToken(1, "york\u00a0"), "york\u00a0").must()
}

func TestSigningSucceedsOnlyIfThatMachineThenPassesUnderThatName(t *testing.T) {
	n := trusttest.New(1, 4)
	cutOff, denied := n.Enrol(3, "hq", 1)[0], n.Enrol(0, "hq", 1)[0]
	n.Commit(n.Remove(3, 0, 0, true))
	c, m := startCluster(t, n, 1), n.NewMachine("hq")
	first, corrected := c.admit(1, m), c.admit(1, calledBy(n, m, "till", "york"))
	first.must()
	c.want(corrected.wait(), trust.ErrIdentityUsed)
	c.want(c.admit(1, calledBy(n, m, "till", "hq")).wait(), trust.ErrIdentityUsed)
	c.want(c.admit(1, cutOff).wait(), trust.ErrVouchCutOff)
	c.stopReplicas()
	c.revoke(1, n.Credential(denied).Target())
	c.want(c.admit(1, denied).wait(), trust.ErrDenied)
}
