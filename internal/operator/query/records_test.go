package query

import (
	"slices"
	"strings"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/control"
)

func TestTheLogShowsNoWithdrawalThatNobodyMade(t *testing.T) {
	f := newFleet(trusttest.FirstRules)
	withdraw := func(key trust.PublicKey) {
		f.commit(t, f.Sign(1, trust.Update{Kind: trust.KindWithdraw, Tokens: []trust.PublicKey{key}}))
	}
	mark := func(purpose string, content codec.Func) { withdraw(trust.PublicKey(trust.HashOf(purpose, content))) }
	till := f.admit(t, "till")
	targets := []trust.Target{f.Credential(till).Target()}
	mark("revocation closes depots", func(c *codec.Coder) { codec.List(c, &targets, trust.MaxItems) })
	f.commit(t, f.Revoke(1, till))
	mark("withdrawn depot", func(c *codec.Coder) { codec.Uint(c, new(uint64)); c.String(new("leeds"), trust.MaxName) })
	withdraw(trust.PublicKey{1})
	f.commit(t, f.Switch())
	f.commit(t, f.Record(0, &trust.TokenBatch{Tokens: []trust.TokenTerms{{Key: trust.PublicKey{2}, Uses: 1, Label: "kiosks"}}}))
	withdraw(trust.PublicKey{2})
	f.commit(t, f.Record(0, &trust.Closure{Depot: "york", Through: 1000}))

	log := trusttest.Must(f.view().Log(control.LogRequest{Limit: 100}))
	slices.Reverse(log)
	for height, want := range map[int][2]string{
		2: {"bookkeeping", "the revocation of till is to close its depot"},
		4: {"withdraw-token", `every token for depot "leeds"`},
		5: {"withdraw-token", "or else a mark"},
		7: {"issue-tokens", `("kiosks") for any depot`},
		8: {"withdraw-token", `token 0200000000000000 ("kiosks")`},
		9: {"close-tokens", "up to height 1000 (refused"},
	} {
		if e := log[height]; e.Kind != want[0] || len(e.Items) != 1 || !strings.Contains(e.Items[0], want[1]) {
			t.Errorf("block %d is shown as %s %q", height, e.Kind, e.Items)
		}
	}
}
