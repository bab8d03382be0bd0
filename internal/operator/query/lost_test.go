package query

import (
	"slices"
	"strings"
	"testing"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// unseen admits a machine in a block that the ledger never gets.
func (f *fleet) unseen(name string) *trusttest.Machine {
	m := f.NewMachine("leeds")
	m.Application = trust.NewApplication(f.ID, m.Identity, name, "leeds", m.Application.NodeKey, m.Application.Address)
	f.Commit(f.Admit(0, m))
	return m
}

// recoverWith takes the ledger across the blocks that it lacks. Only some machines then give their credentials.
func (f *fleet) recoverWith(t *testing.T, on ...*trusttest.Machine) {
	var credentials []*trust.Credential
	for _, m := range on {
		credentials = append(credentials, f.Credential(m))
	}
	order := f.Recover()
	if err := f.Ledger.Cross(f.State, &order); err != nil {
		t.Fatal(err)
	}
	f.commit(t, order)
	for _, k := range credentials {
		f.commit(t, trust.NewRestoration(f.State.Summary.Recovered(), k))
	}
}

func (f *fleet) resolve(text string) control.Resolution {
	return trusttest.Must(f.Resolve([]string{text}))[0]
}

func TestANameThatHasGoneIsInDoubtWhileAMachineHasNone(t *testing.T) {
	f := newFleet(trusttest.FirstRules)
	f.commit(t, f.Revoke(1, f.admit(t, "tablet")))
	old, stays := f.admit(t, "laptop"), f.admit(t, "stays")
	f.Commit(f.Revoke(1, old))
	rebuilt := f.Credential(f.unseen("laptop"))
	f.recoverWith(t, stays)
	f.commit(t, f.Revoke(1, stays))
	for text, doubted := range map[string]bool{"laptop": true, "tablet": true, "never": true, "stays": false, identityOf(old): false, "100.64.0.1": false} {
		if got := f.resolve(text); doubted != strings.Contains(got.Doubt, rebuilt.MeshAddress().String()) {
			t.Errorf("%s gave %+v", text, got)
		}
	}
	f.commit(t, trust.NewRestoration(f.State.Summary.Recovered(), rebuilt))
	if laptop, tablet := f.resolve("laptop"), f.resolve("tablet"); laptop.Machine.Identity != rebuilt.Identity || laptop.Doubt+tablet.Doubt != "" {
		t.Errorf("once it has been on: %+v and %+v", laptop, tablet)
	}
}

func TestAnUnknownMachineKeepsItsKeys(t *testing.T) {
	f := newFleet()
	m := f.admit(t, "laptop")
	texts := []string{identityOf(m), identityOf(m)[:12], m.Application.NodeKey.String(), "100.64.0.1"}
	f.Commit(f.Rotate(m))
	f.recoverWith(t)
	for _, state := range []string{control.StateUnknown, control.StateRevoked} {
		for _, text := range texts {
			if got := f.resolve(text).Machine; got == nil || got.Name != "laptop" || got.State != state {
				t.Errorf("%s gave %+v, want it %s", text, got, state)
			}
		}
		if standIn := f.Directory.Slot(0); standIn != nil {
			f.commit(t, f.Approved(trust.NewRevocation([]trust.Target{standIn.Target()})))
		}
	}
}

func TestAListHasOrNamesEveryMachineThatMatches(t *testing.T) {
	f, token := newFleet(), trust.PublicKey{7}
	byToken := func(name string) (*trusttest.Machine, trust.Update) {
		m := f.NewMachine("leeds")
		m.Application = trust.NewApplication(f.ID, m.Identity, name, "leeds", m.Application.NodeKey, m.Application.Address)
		u := f.Admit(2, m)
		u.Admissions[0].Token, u.Admissions[0].TokenUses = token, 9
		u.Sign(f.ID, 2, u.After, f.Signers[2].Signing)
		return m, u
	}
	f.commit(t, f.Record(2, trusttest.Batch(token, 9)))
	other := f.admit(t, "other")
	rotated, u := byToken("till-rotated")
	f.commit(t, u)
	f.Commit(f.Rotate(rotated))
	on, u := byToken("till-on")
	f.Commit(u)
	_, u = byToken("till-off")
	f.Commit(u)
	f.recoverWith(t, other, on)
	names := func(machines control.Machines) (names []string) {
		for _, m := range machines {
			names = append(names, m.Name)
		}
		return names
	}
	const off = "unknown-100.64.0.4"
	for _, c := range []struct {
		q            control.Query
		sure, unsure []string
	}{
		{control.Query{Tokens: []trust.PublicKey{token}}, []string{"till-rotated"}, []string{"till-on", off}},
		{control.Query{Tokens: []trust.PublicKey{{8}}, Issued: f.State.Height()}, nil, nil},
		{control.Query{Signer: f.State.Authority().Signers[2].Name}, []string{"till-rotated", "till-on"}, []string{off}},
		{control.Query{Name: "till-*"}, []string{"till-rotated", "till-on"}, []string{off}},
		{control.Query{Name: "till-off"}, []string{off}, nil},
		{control.Query{Name: "till-on"}, []string{"till-on"}, nil},
		{control.Query{Name: "till-*", Depot: "york"}, nil, nil},
		{control.Query{Key: identityOf(rotated)[:12]}, []string{"till-rotated"}, nil},
	} {
		sure, unsure := names(trusttest.Must(f.Machines(c.q))), names(trusttest.Must(trusttest.Must(f.view().Unsure(c.q))()))
		if !slices.Equal(sure, c.sure) || !slices.Equal(unsure, c.unsure) {
			t.Errorf("%+v lists %q, and is unsure of %q", c.q, sure, unsure)
		}
	}
}

func TestAVacantAddressMeansItsLastHolder(t *testing.T) {
	f := newFleet()
	m := f.admit(t, "till")
	f.commit(t, f.Revoke(1, m))
	if got := f.resolve("100.64.0.1").Machine; got == nil || got.Identity != m.Identity.Public() || !got.Gone() {
		t.Errorf("got %+v", got)
	}
	if got := f.resolve("100.64.0.2"); got.Machine != nil {
		t.Errorf("one that nobody has had gave %+v", got.Machine)
	}
}

func TestAnAddressIsNotCalledFreeWhileALaterRosterIsMissing(t *testing.T) {
	f := newFleet()
	f.admit(t, "stays")
	address := f.Credential(f.unseen("laptop")).MeshAddress().String()
	view := f.view()
	view.Shown = f.State.Height()
	resolve := func() control.Resolution { return trusttest.Must(trusttest.Must(view.Resolve([]string{address}))())[0] }
	if got := resolve(); !got.Early || strings.Contains(got.Problem, "no machine") {
		t.Errorf("before the roster has come: %+v", got)
	}
	view.Furthest = f.State
	if got := resolve(); got.Early || got.Machine == nil {
		t.Errorf("once it has: %+v", got)
	}
}

func TestTheIdentityThatAnUnknownMachineWasListedByStaysItsOwn(t *testing.T) {
	for _, known := range []bool{true, false} {
		f := newFleet()
		var m *trusttest.Machine
		if known {
			m = f.admit(t, "laptop")
			f.Commit(f.Rotate(m))
		} else {
			m = f.unseen("laptop")
		}
		k := f.Credential(m)
		f.recoverWith(t)
		listed := f.resolve("100.64.0.1").Machine.Identity.String()
		if !known {
			f.unseen("other")
			f.recoverWith(t)
		}
		for i, step := range []func() trust.Update{
			func() trust.Update { return trust.NewRestoration(f.State.Summary.Recovered(), k) },
			func() trust.Update { return f.Rotate(m) },
			func() trust.Update { return f.Revoke(1, m) },
		} {
			f.commit(t, step())
			for _, text := range []string{listed, listed[:12]} {
				if got := f.resolve(text); got.Machine == nil || got.Machine.Identity != k.Identity {
					t.Errorf("known %v, step %d: %s gave %+v", known, i, text, got)
				}
			}
		}
	}
}

func TestTheLogNamesAMachineThatWentWhileItWasUnknown(t *testing.T) {
	f := newFleet()
	f.Commit(f.Rotate(f.admit(t, "till")))
	f.recoverWith(t)
	f.commit(t, f.Approved(trust.NewRevocation([]trust.Target{f.Directory.Slot(0).Target()})))
	view := NewView(f.Ledger, blocklist.New(&f.State.Sight))
	if log := trusttest.Must(view.Log(control.LogRequest{Limit: 1})); !slices.Equal(log[0].Items, []string{"till"}) {
		t.Errorf("the log has %+v", log)
	}
}

func TestADecoyCannotTakeTheIdentityOfAMachineThatJoinedInLostBlocks(t *testing.T) {
	for _, bound := range []bool{false, true} {
		f := newFleet()
		if bound {
			f.commit(t, f.Set(func(s *trust.Settings) { s.Binds = true }))
		}
		stolen := f.unseen("stolen")
		f.recoverWith(t)
		f.admitWithNodeKey(t, "decoy", trust.NodeKey(stolen.Identity.Public()))
		if got := f.resolve(identityOf(stolen)); !got.Ambiguous && got.Doubt == "" {
			t.Errorf("with bindings (%v) it means %+v", bound, got.Machine)
		}
	}
}

func TestAnUnsealedRemovalMayBlockAnUnknownMachine(t *testing.T) {
	f := newFleet()
	f.admit(t, "known")
	f.unseen("nameless")
	f.recoverWith(t)
	removal, denials := f.Remove(0, 1, 0, true), blocklist.New(&f.State.Sight)
	trusttest.Must(0, denials.Add(new(trust.Verifier), f.Denial(removal))[0].Err)
	if unsure := trusttest.Must(trusttest.Must(NewView(f.Ledger, denials).Unsure(control.Query{State: control.StateBlocked}))()); len(unsure) != 2 {
		t.Errorf("it is unsure of %+v", unsure)
	}
}

// The log is read beside the goroutine that changes the directory, so it must do without that.
func TestTheLogIsReadWithoutTheDirectory(t *testing.T) {
	n, db := trusttest.New(1, 4), kvtest.NewMemory()
	f := &fleet{n, trusttest.Must(ledger.Open(db, n.Genesis, new(trust.Verifier)))}
	f.Commit(f.Rotate(f.admit(t, "till")))
	f.recoverWith(t)
	f.commit(t, f.Approved(trust.NewRevocation([]trust.Target{f.Directory.Slot(0).Target()})))
	f.Ledger = trusttest.Must(ledger.OpenHead(db, n.Genesis, new(trust.Verifier)))
	if log := trusttest.Must(f.view().Log(control.LogRequest{Limit: 1})); !f.Ledger.Loading() || !slices.Equal(log[0].Items, []string{"till"}) {
		t.Errorf("the log has %+v", log)
	}
}

func TestALostAdmissionHasItsFirstDepotOrNone(t *testing.T) {
	for want, known := range map[string]bool{"leeds": true, "": false} {
		f := newAmendingFleet(t)
		m := f.unseen("till")
		f.Commit(f.Amendment(f.Relabel(m, "", "hull")))
		if known {
			f.recoverWith(t, m)
		} else {
			f.recoverWith(t)
		}
		if lost := trusttest.Must(trusttest.Must(f.view().LostAdmissions(0))()).Machines; len(lost) != 1 || lost[0].Depot != want {
			t.Errorf("the lost admissions are %+v, and not one in %q", lost, want)
		}
	}
}
