package denial_test

import (
	"slices"
	"testing"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestASealedRemovalIsLearntLaterOnlyWithItsApprovals(t *testing.T) {
	n := trusttest.New(1, 7)
	cutOff, machines := n.State.Height(), n.Enrol(3, "oslo", 2)
	u := n.Remove(3, 1, cutOff, true, n.Revouch(2, machines[0]))
	n.Commit(u)
	n.Commit(n.Remove(0, 1, n.State.Height(), false))
	set, epoch := denial.NewSet(&n.State.Sight), u.Change.Authority.Epoch

	few, forged, keepsNone := removalOf(u), removalOf(u), removalOf(u)
	few.Approvals = u.Approvals[:1]
	forged.Approvals = slices.Clone(u.Approvals)
	forged.Approvals[0].Signature[0]++
	keepsNone.Change = new(*u.Change)
	keepsNone.Change.Revouches = nil
	for name, d := range map[string]*trust.OldDenial{"too few approvals": few, "a forged one": forged, "another list": keepsNone} {
		if news, err := set.AddSealed(new(trust.Verifier), d); news || err == nil || set.SealedRemoval(epoch) != nil {
			t.Errorf("%s: taken, with the error %v", name, err)
		}
	}
	if news, err := set.AddSealed(new(trust.Verifier), removalOf(u)); !news || err != nil || set.SealedRemoval(epoch) == nil {
		t.Errorf("the true one was not taken: %v", err)
	}
}
