package trust_test

import (
	"errors"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestCheckAuthorsFindsEachForgeryInABatch(t *testing.T) {
	n := trusttest.New(1, 4)
	machines := n.Enrol(0, "depot", 2)
	var updates []*trust.Update
	for _, good := range []trust.Update{n.Rotate(machines[0]), n.Leave(machines[1]), n.Revoke(1, machines[0]), n.Change(func(*trust.Change) {})} {
		forged := good
		forged.Signature[0] ^= 1
		forged.Claim.Signature[0] ^= 1
		if good.Change != nil {
			forged = n.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{1} })
			forged.Approvals = good.Approvals
		} else if good.Hold != nil {
			forged.Hold = new(*good.Hold)
			forged.Hold.Signature[0] ^= 1
		}
		updates = append(updates, &good, &forged)
	}
	for i, err := range n.State.CheckAuthors(n.Verifier, updates) {
		if forged := i%2 == 1; forged && !errors.Is(err, trust.ErrBadSignature) || !forged && err != nil {
			t.Errorf("%v, forged %v: %v", updates[i].Kind, forged, err)
		}
	}
}

func TestAddCheckedStillVerifiesInsideABatch(t *testing.T) {
	n := trusttest.New(1, 4)
	rotation := n.Rotate(n.Enrol(0, "depot", 1)[0])
	admission := n.Admit(1, n.NewMachine("depot"))
	admission.Admissions[0].Vouch[0] ^= 1
	admission = n.Sign(1, admission)
	b := trust.NewBuilder(n.State, n.Directory, n.Verifier)
	trusttest.Must(b.AddChecked(&rotation))
	if _, err := b.AddChecked(&admission); !errors.Is(err, trust.ErrBadSignature) {
		t.Fatalf("an admission with a forged vouch: %v", err)
	}
}
