package query

import (
	"reflect"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// events reads every page.
func (f *fleet) events(q control.EventQuery) []control.Event {
	all := []control.Event{}
	for {
		page := trusttest.Must(f.view().Events(q, func(read func(*ledger.Ledger) error) error { return read(f.Ledger) }))
		all, q.After = append(all, page.List...), control.EndOf(page.Through)
		if page.Through >= page.Head {
			return all
		}
	}
}

func TestEventsResumeAfterAnyEventWithNoGapOrRepeat(t *testing.T) {
	f := newFleet()
	machines := []*trusttest.Machine{f.NewMachine("leeds"), f.NewMachine("york"), f.NewMachine("leeds")}
	f.commit(t, f.Admit(0, machines...))
	stolen := f.Credential(machines[1])
	targets := []trust.Target{f.Credential(machines[0]).Target(), stolen.Target()}
	order, reason := trust.NewRevocation(targets), &trust.Reason{Text: "stolen"}
	order.Motive.Reason = reason.Digest()
	f.commit(t, f.Approved(order))
	f.commit(t, f.Record(1, reason))

	all := f.events(control.EventQuery{})
	if len(all) != 7 {
		t.Fatalf("the events are %+v", all)
	}
	for i, e := range all {
		if rest := f.events(control.EventQuery{After: e.ID}); !reflect.DeepEqual(rest, all[i+1:]) {
			t.Errorf("after %v come %+v", e.ID, rest)
		}
	}
	want := []control.Event{all[1], all[4], all[6]}
	for _, q := range []control.EventQuery{{Depots: []string{"York"}}, {Machine: stolen.Name}, {Machine: stolen.MeshAddress().String()}, {Machine: stolen.Identity.String()}} {
		if got := f.events(q); !reflect.DeepEqual(got, want) {
			t.Errorf("%+v gives %+v", q, got)
		}
	}
	if got := f.events(control.EventQuery{After: control.EndOf(1), Kinds: []string{"note"}}); !reflect.DeepEqual(got, all[5:]) || got[0].Note.Reason != "stolen" {
		t.Errorf("the notes are %+v", got)
	}
}

func TestOnlyTheSignerThatRevokedAMachineSaysWhy(t *testing.T) {
	f := newFleet(trusttest.ThirdRules)
	targets := []trust.Target{f.Credential(f.admit(t, "till")).Target()}
	f.commit(t, f.Sign(1, trust.Update{Kind: trust.KindRevoke, Targets: targets}))
	f.commit(t, f.Sign(1, trust.NewRecord(&trust.Note{Machines: targets, Reason: "true"})))
	f.commit(t, f.Sign(2, trust.NewRecord(&trust.Note{Machines: targets, Reason: "a thief's"})))
	if note := trusttest.Must(f.Machines(control.Query{Name: "till"}))[0].Revoked.Note; note.Reason != "true" || note.Signer != "signer-1" {
		t.Errorf("the note is %+v", note)
	}
}

func TestAFollowerThatStoppedInsideTheLastLostBlockIsToldOfTheGap(t *testing.T) {
	f := newFleet()
	f.admit(t, "till")
	f.Commit(f.Admit(0, f.NewMachine("leeds"), f.NewMachine("york")))
	read := control.EventID{Height: f.State.Height()} // the first of that block's two events
	f.recoverWith(t)
	rest := f.events(control.EventQuery{After: read})
	if len(rest) == 0 || rest[0].Kind != "gap" {
		t.Fatalf("after %v come %+v", read, rest)
	}
	if again := f.events(control.EventQuery{After: rest[0].ID}); !reflect.DeepEqual(again, rest[1:]) {
		t.Errorf("after the gap's own ID come %+v", again)
	}
}

func TestANoteThatWasMadeBeforeARecoveryIsAnEventOfItsMachine(t *testing.T) {
	f := newFleet(trusttest.ThirdRules)
	k := f.Credential(f.unseen("laptop"))
	targets := []trust.Target{trust.StandIn(k.Slot, f.State.Roster.Entry(k.Slot), f.State.Height()).Target()}
	f.unseen("later")
	f.recoverWith(t)
	f.commit(t, f.Sign(1, trust.Update{Kind: trust.KindRevoke, Targets: []trust.Target{f.Directory.Slot(k.Slot).Target()}}))
	f.commit(t, f.Sign(1, trust.NewRecord(&trust.Note{Machines: targets, Reason: "burglary"})))
	if got := f.events(control.EventQuery{Machine: "100.64.0.1", Depots: []string{"leeds"}}); len(got) != 3 || got[2].Note == nil {
		t.Errorf("it has %q", told(got))
	}
}
