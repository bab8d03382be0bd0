package audit_test

import (
	"bytes"
	"math"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/audit"
)

func TestAuditCountsNoMarkOfARevocationAsAWithdrawal(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.FirstRules)
	till := n.Enrol(0, "oslo", 1)[0]
	targets := []trust.Target{n.Credential(till).Target()}
	mark := trust.HashOf("revocation closes depots", codec.Func(func(c *codec.Coder) { codec.List(c, &targets, trust.MaxItems) }))
	for _, key := range []trust.PublicKey{trust.PublicKey(mark), {1}} {
		n.Commit(n.Sign(1, trust.Update{Kind: trust.KindWithdraw, Tokens: []trust.PublicKey{key}}))
	}
	n.Commit(n.Revoke(1, till))
	r := trusttest.Must(audit.Verify(t.Context(), bytes.NewReader(export(n)), n.ID, audit.Point{Height: math.MaxUint64}))
	if r.Bookkeeping != 1 || r.Updates[trust.KindWithdraw] != 1 {
		t.Errorf("it counts %d updates of marks, and %v", r.Bookkeeping, r.Updates)
	}
}
