package query

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/control"
)

func TestAnApprovedRevocationNamesItsApproversAndItsProposer(t *testing.T) {
	f := newFleet()
	f.commit(t, f.Order(f.admit(t, "till")))
	for _, c := range []struct {
		proposer   trust.SignerID
		known      bool
		reason, by string
	}{
		{0, false, "approved by signer-2, signer-3", "signer-2, signer-3"},
		{3, true, "proposed by signer-3 and approved by signer-3, signer-2", "signer-3 (proposer), signer-2"},
		{1, true, "approved by signer-2, signer-3", "signer-2, signer-3"}, // it took its approval back
	} {
		v := f.view()
		v.Proposer = func(*trust.Update) (trust.SignerID, bool) { return c.proposer, c.known }
		reason := trusttest.Must(trusttest.Must(v.Machines(control.Query{Name: "till"}))())[0].Reason
		by := trusttest.Must(v.Log(control.LogRequest{Limit: 1}))[0].Authors()
		if reason != "it was revoked at height 2, "+c.reason || by != c.by {
			t.Errorf("%q, by %q", reason, by)
		}
	}
}
