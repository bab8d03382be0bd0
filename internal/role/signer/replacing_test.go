package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

func TestAReplacingTokenIsBarredWhileItsMachineHasChanged(t *testing.T) {
	for name, wish := range map[string]Wish{"renamed": {Name: "spare"}, "moved": {Depot: "hull"}, "untagged": {Clear: true}} {
		t.Run(name, func(t *testing.T) {
			c := newFirm(t)
			old := c.joinNew(c.token(0, tagSpec("oslo", "till")), "oslo").must().Credential
			token := c.token(0, TokenSpec{Uses: 1, Lifetime: time.Hour, Depot: "oslo", Tags: []string{"till"}, Life: trust.Life{Name: old.Name, Replaces: old.Target()}})
			wish.Machine = old.Target()
			c.amend(0, wish).must()
			c.settle()
			m := c.net.NewMachine("oslo")
			fresh := trust.NewApplication(c.net.ID, m.Identity, old.Name, "oslo", m.Application.NodeKey, m.Application.Address)
			c.want(c.join(token.Request(fresh)).wait(), trust.ErrAmendedSince)
			c.want(c.judge(0, token).Refusal, trust.ErrAmendedSince)
			c.check(c.gate(old.Target()))
		})
	}
}
