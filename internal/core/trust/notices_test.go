package trust_test

import (
	"errors"
	"testing"

	"meshlock/internal/core/trust"
)

func TestAMissedPardonIsTakenOnlyForANoticeThatItLifts(t *testing.T) {
	b := newBoard(t, 1, 2)
	k, v := b.machines[0], new(trust.Verifier)
	pardon := func(of *trust.Credential, round uint32) *trust.Denial {
		d := &trust.Denial{Kind: 7, Signer: 1, Targets: []trust.Target{of.Target()}, Round: round}
		d.Approvals = b.Approve(d.Statement(b.ID))
		return d
	}
	set, holder := trust.NewDenials(&b.State.Sight), trust.NewDenials(&b.State.Sight)
	set.Restore([]*trust.Denial{{Kind: trust.DenyCarried, Signer: 1, Targets: []trust.Target{k.Target()}, Round: 2}})
	holder.Restore([]*trust.Denial{pardon(k, 1), pardon(b.machines[1], 2), pardon(k, 2)})

	forged, short := pardon(k, 1), pardon(k, 2)
	forged.Round, short.Approvals = 2, short.Approvals[1:]
	for d, want := range map[*trust.Denial]error{pardon(k, 1): nil, pardon(b.machines[1], 2): nil, forged: trust.ErrBadSignature, short: trust.ErrTooFewApprovals} {
		if news, err := set.Add(v, d); news || !errors.Is(err, want) || set.Refuses(k) == nil {
			t.Fatalf("%+v: %t, %v", d, news, err)
		}
	}
	if news, err := set.Add(v, holder.PardonOf(set.Carried()[0])); !news || err != nil || set.Refuses(k) != nil || set.Trouble().Any() || len(set.Carried()) > 0 {
		t.Fatalf("its pardon: %t, %v, %+v", news, err, set.Trouble())
	}
	if _, err := set.Add(v, trust.NewDenial(b.ID, 1, b.Signers[1].Signing, k.Target(), 1)); err != nil || set.Refuses(k) == nil {
		t.Fatal("a pardon lifts a denial")
	}
}
