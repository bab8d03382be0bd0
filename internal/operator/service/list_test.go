package service

import (
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/control"
)

func (w *world) admitByToken(name string, token trust.PublicKey) trust.Update {
	u := w.Admit(2, w.named(name))
	u.Admissions[0].Token, u.Admissions[0].TokenUses = token, 9
	u.Sign(w.ID, 2, u.After, w.Signers[2].Signing)
	return u
}

func (w *world) expectList(q control.Query, sure, unsure []string, forgotten int) {
	w.t.Helper()
	named := func(m control.Machine, name string) bool { return m.Name == name }
	list := trusttest.Must(w.service.List(w.t.Context(), q))
	if !slices.EqualFunc(list.Machines, sure, named) || !slices.EqualFunc(list.Unsure, unsure, named) || list.Forgotten != forgotten {
		w.t.Errorf("%+v gives %+v", q, list)
	}
}

func TestAListByLabelDoubtsEachMachineWhoseTokensLabelIsNotKnown(t *testing.T) {
	w, usedUp, live, lost, renewed := newWorld(t, 1, trusttest.FirstRules), trust.PublicKey{1}, trust.PublicKey{2}, trust.PublicKey{3}, trust.PublicKey{4}
	w.commit(w.Admit(0, w.named("by hand")))
	w.commit(w.admitByToken("intruder", usedUp))
	w.commit(w.Switch())
	w.commit(w.Record(2, trusttest.Batch(live, 9)))
	w.commit(w.admitByToken("other", live))
	w.expectList(control.Query{Tokens: []trust.PublicKey{live}, ByLabel: true}, []string{"other"}, []string{"intruder"}, 0)

	w.Commit(w.Record(2, trusttest.Batch(lost, 9)))
	w.Commit(w.admitByToken("second intruder", lost))
	w.recover()
	w.commit(w.Record(2, trusttest.Batch(renewed, 9)))
	w.commit(w.admitByToken("till", renewed))
	w.expectList(control.Query{Tokens: []trust.PublicKey{renewed}, ByLabel: true}, []string{"till"}, []string{"unknown-100.64.0.4", "intruder"}, 0)
	w.expectList(control.Query{Tokens: []trust.PublicKey{renewed}}, []string{"till"}, nil, 0)
}

func TestAListByStateHasOrDoubtsEveryMachineInThatState(t *testing.T) {
	const nameless = "unknown-100.64.0.4"
	w := newWorld(t, 1)
	leaver, passing := w.named("leaver"), w.named("passing")
	w.commit(w.Admit(0, w.named("web"), leaver))
	w.commit(w.Admit(3, w.named("till")))
	w.Commit(w.Admit(3, w.named("laptop"), passing))
	w.Commit(w.Leave(leaver), w.Revoke(1, passing))
	w.recover()
	w.expectList(control.Query{State: control.StateTrusted}, nil, []string{"web", "till", nameless}, 0)
	w.expectList(control.Query{State: control.StateCutOff}, nil, nil, 0)
	w.expectList(control.Query{State: control.StateBlocked}, nil, nil, 0)
	w.expectList(control.Query{State: control.StateLeft}, nil, []string{"leaver"}, 1)
	w.expectList(control.Query{State: control.StateRevoked}, []string{"leaver"}, nil, 1)
	w.commit(w.Remove(3, 0, 0, true))
	w.expectList(control.Query{State: control.StateCutOff}, nil, []string{"till", nameless}, 0)
	w.expectList(control.Query{State: control.StateUnknown}, []string{"web", "till", nameless}, nil, 0)
}

func TestAMachineIsInDoubtIfTwoDepotsHaveItsShortForm(t *testing.T) {
	const one, other, nameless = "depot-1690", "depot-3071", "unknown-100.64.0.3"
	for _, second := range []string{other, "york"} {
		w := newWorld(t, 1)
		w.commit(w.Admit(0, w.NewMachine(one), w.NewMachine(second)))
		w.Commit(w.Admit(0, w.NewMachine(other)))
		w.recover()
		if second == other {
			w.expectList(control.Query{Depot: one}, []string{"machine-0"}, []string{nameless}, 0)
			w.expectList(control.Query{Depot: other}, []string{"machine-1"}, []string{nameless}, 0)
		} else {
			w.expectList(control.Query{Depot: other}, nil, []string{nameless}, 0)
		}
	}
}
