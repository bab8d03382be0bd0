package query

import (
	"reflect"
	"strings"
	"testing"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// fleet is a ledger that follows a test network.
type fleet struct {
	*trusttest.Network
	Ledger *ledger.Ledger
}

func newFleet(edits ...func(*trust.Authority)) *fleet {
	n := trusttest.New(1, 4, edits...)
	return &fleet{n, trusttest.Must(ledger.Open(kvtest.NewMemory(), n.Genesis, new(trust.Verifier)))}
}

func (f *fleet) view() View { return NewView(f.Ledger, blocklist.New(&f.Ledger.State().Sight)) }

func (f *fleet) Resolve(texts []string) ([]control.Resolution, error) {
	return trusttest.Must(f.view().Resolve(texts))()
}

func (f *fleet) Machines(q control.Query) (control.Machines, error) {
	return trusttest.Must(f.view().Machines(q))()
}

func (f *fleet) commit(t *testing.T, update trust.Update) {
	applied := f.Commit(update)
	if err := f.Ledger.Append(f.State, []trust.Applied{applied}); err != nil {
		t.Fatal(err)
	}
}

func (f *fleet) admit(t *testing.T, name string) *trusttest.Machine {
	m := f.NewMachine("leeds")
	m.Application = trust.NewApplication(f.ID, m.Identity, name, "leeds", m.Application.NodeKey, m.Application.Address)
	f.commit(t, f.Admit(0, m))
	return m
}

// Machines choose their own names, so one may pick a name that an operator would
// type for another, and have the wrong machine revoked.
func TestANameCannotStandInForAnotherMachine(t *testing.T) {
	f := newFleet()
	victim := f.admit(t, "victim")
	start, whole := victim.Identity.Public().String()[:12], victim.Identity.Public().String()
	f.admit(t, start)
	f.admit(t, "100.64.0.1")
	got := trusttest.Must(f.Resolve([]string{start, "100.64.0.1", whole, strings.ToUpper(whole[:13])}))
	for i, r := range got[:2] {
		if r.Machine != nil || !strings.Contains(r.Problem, "could be") {
			t.Errorf("text %d is ambiguous, but gave %+v", i, r)
		}
	}
	for i, r := range got[2:] {
		if r.Machine == nil || r.Machine.Name != "victim" {
			t.Errorf("key %d gave %+v", i, r)
		}
	}
}

func TestAReusedNameMeansItsLatestHolder(t *testing.T) {
	f := newFleet()
	expect := func(m *trusttest.Machine, state string) {
		t.Helper()
		got := trusttest.Must(f.Resolve([]string{"TILL"}))[0]
		if got.Machine == nil || got.Machine.Identity != m.Identity.Public() || got.Machine.State != state {
			t.Fatalf("got %+v, want the one that is %s", got, state)
		}
	}
	first := f.admit(t, "till")
	f.commit(t, f.Revoke(1, first))
	expect(first, control.StateRevoked)
	second := f.admit(t, "till")
	expect(second, control.StateTrusted)
	f.commit(t, f.Leave(second))
	expect(second, control.StateLeft)
	if both := trusttest.Must(f.Machines(control.Query{Name: "till"})); len(both) != 2 {
		t.Errorf("the name lists %d machines", len(both))
	}
}

func TestListCrossesTheSocketWhole(t *testing.T) {
	f := newFleet()
	f.commit(t, f.Rotate(f.admit(t, "a/b[1]")))
	f.commit(t, f.Revoke(1, f.admit(t, "a/c[2]")))
	sent := trusttest.Must(f.Machines(control.Query{Name: "a*[?]", State: control.StateAny}))
	var received control.Machines
	if err := codec.Decode(codec.Encode(&sent), &received); err != nil || len(sent) != 2 || !reflect.DeepEqual(sent, received) {
		t.Errorf("sent %+v, received %+v, %v", sent, received, err)
	}
}

func TestAnAnswerIsOfTheHeadAtWhichItWasAsked(t *testing.T) {
	f := newFleet()
	f.commit(t, f.Leave(f.admit(t, "gone")))
	stays, goes := f.admit(t, "stays"), f.admit(t, "goes")
	everyone := control.Query{State: control.StateAny}
	texts := []string{"gone", "goes", "new", goes.Identity.Public().String()[:12], stays.Application.NodeKey.String()[:12]}
	wantList, wantFound := trusttest.Must(f.Machines(everyone)), trusttest.Must(f.Resolve(texts))
	list, found := trusttest.Must(f.view().Machines(everyone)), trusttest.Must(f.view().Resolve(texts))
	f.commit(t, f.Revoke(1, goes))
	f.commit(t, f.Rotate(stays))
	f.commit(t, f.Leave(f.admit(t, "new")))
	if got := trusttest.Must(list()); len(got) != 3 || !reflect.DeepEqual(got, wantList) {
		t.Errorf("listed %+v, want %+v", got, wantList)
	}
	if got := trusttest.Must(found()); !reflect.DeepEqual(got, wantFound) {
		t.Errorf("found %+v, want %+v", got, wantFound)
	}
}
