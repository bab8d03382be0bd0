package blocklist_test

import (
	"testing"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// switched returns a network under version 4 of the rules that supports agents of 0.9.1.
func switched(t *testing.T, machines int) *fixture {
	f := newFixture(t, machines, trusttest.ThirdRules)
	f.commit(f.Switch())
	f.commit()
	return f
}

func (f *fixture) oldHold(signer trust.SignerID, machine int) *trust.OldDenial {
	return trust.NewDenialIn(f.State.Authority().Epoch, f.ID, signer, f.Signers[signer].Signing, f.target(machine), 1)
}

func (f *fixture) oldOrder(machine int) *trust.OldDenial {
	d := &trust.OldDenial{Kind: trust.DenyApproved, Targets: []trust.Target{f.target(machine)}}
	d.Approvals = f.Approve(d.Statement(f.ID))
	return d
}

func (f *fixture) withTwin(h *trust.Hold, machine int) *trust.Hold {
	h.Twin = h.NewTwin(f.State.Authority().Epoch, f.target(machine))
	h.Twin.Signature = f.Signers[h.Signer].Signing.Sign(h.Twin.Statement(f.ID))
	return h
}

func TestBeforeTheSwitchANodeKeepsOneBudgetOfASignersDenials(t *testing.T) {
	f := newFixture(t, 8, trusttest.ThirdRules)
	f.take(f.oldHold(1, 0), f.oldHold(1, 1), f.oldHold(1, 2), f.oldOrder(3))
	f.refuse("beyond the budget", f.oldHold(1, 4), blocklist.ErrNoRoom)
	f.newEpoch()
	f.want("in the next epoch", 0, 0, 1, 2, 3)
	for _, machine := range []int{0, 5, 6} {
		f.commit(trust.NewSealedDenial(f.oldHold(1, machine)))
	}
	if f.want("once the budget is spent", 0, 3); len(f.list.Trouble().Lapsed) != 2 {
		t.Errorf("it reports %+v", f.list.Trouble())
	}
}

func TestNoOldDenialEndsAtTheSwitchOrWithTheOldAgents(t *testing.T) {
	f := newFixture(t, 4, trusttest.ThirdRules)
	f.take(f.oldHold(1, 0), f.oldOrder(1), f.oldHold(2, 2))
	order, late := f.oldOrder(1), f.oldHold(3, 3)
	f.commit(f.Switch())
	f.refuse("the order again, from an old agent", order, trust.ErrDenialEnded)
	f.want("after the switch", 1, 0, 1, 2)
	f.commit(f.Burn(2))
	f.want("after a release", 1, 0, 1)
	f.commit(f.Set(func(s *trust.Settings) { s.OldAgentsEnded = true }))
	f.refuse("a new one in the old form", late, trust.ErrDenialEnded)
	f.want("without old agents", 2, 0, 1)
	f.dismiss()
	f.want("after a dismissal", 0)
}

func TestADismissalEndsAnOldDenialOnANodeThatWasAway(t *testing.T) {
	f := switched(t, 2)
	f.take(f.oldHold(1, 0), f.oldOrder(1))
	f.Commit(f.Set(func(s *trust.Settings) { s.OldAgentsEnded = true }))
	f.dismiss()
	f.want("after both at once", 0)
}

func TestAHoldAndItsTwinAreOneDenialInAnyOrder(t *testing.T) {
	f := switched(t, 2)
	whole, stripped := f.withTwin(f.Hold(1, 0, f.machines[0]), 0), f.Hold(1, 0, f.machines[0])
	f.take(whole.Twin)
	old := f.list.Digest()
	for _, forms := range [][]trust.Denial{{whole.Twin, whole}, {whole, whole.Twin, stripped}, {stripped, whole}, {stripped, whole.Twin, whole}} {
		list := blocklist.New(&f.State.Sight)
		if list.Add(f.Verifier, forms...); list.Digest() != old || len(list.Open()) != 1 || list.Open()[0] != trust.Denial(whole) {
			t.Errorf("after %v it passes on %v", forms, list.Open())
		}
	}
	f.take(whole)
	if f.commit(trust.NewSealedDenial(whole.Twin)); len(f.list.All()) > 0 {
		t.Errorf("once the twin is sealed it keeps %v", f.list.All())
	}
}

func TestAnOrderAndItsTwinAreOneDenialThoughTheyComeApart(t *testing.T) {
	for _, twinFirst := range []bool{true, false} {
		f := switched(t, 2)
		order, twin := f.Denial(f.Order(f.machines[0])), f.oldOrder(0)
		if twinFirst {
			f.take(twin, order)
		} else {
			f.take(order, twin)
		}
		f.refuse("the order again", order, nil)
		f.refuse("the twin again", twin, nil)
		if f.want("both", 0, 0); f.list.InForce() != 1 || trust.TwinOf(f.list.Open()[0]) == nil {
			t.Errorf("it passes on %v", f.list.Open())
		}
	}
}

func TestATwinMustSayTheSameAndBeSigned(t *testing.T) {
	f := switched(t, 2)
	f.refuse("a twin of another machine", f.withTwin(f.Hold(1, 0, f.machines[0]), 1), trust.ErrMalformed)
	forged := f.withTwin(f.Hold(1, 0, f.machines[0]), 0)
	forged.Twin.Signature[0]++
	f.refuse("a forged twin", forged, trust.ErrBadSignature)
	f.refuse("a suspension", f.Suspension(1, 0, f.machines[0]), blocklist.ErrAhead)
}

func TestANodeStartsWithAReleaseThatAnOlderReleaseStored(t *testing.T) {
	for _, f := range []*fixture{newFixture(t, 2, trusttest.ThirdRules), switched(t, 2)} {
		release := &trust.OldDenial{Kind: trust.DenyRelease, Signer: 1}
		release.Approvals = f.Approve(release.Statement(f.ID))
		f.take(f.oldHold(2, 0))
		f.stored = append(f.stored, release)
		if f.want("with a stored release", 0, 0); len(f.list.All()) != 1 {
			t.Errorf("it keeps %v", f.list.All())
		}
	}
}
