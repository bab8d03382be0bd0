package query

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/control"
	"meshlock/internal/role/agent/gate"
)

func told(events []control.Event) (lines []string) {
	for _, e := range events {
		lines = append(lines, fmt.Sprint(e.Kind, " ", e.Name))
	}
	return lines
}

func TestARemovalIsAnEventForEachMachineWhoseStandingItChanges(t *testing.T) {
	f := newFleet()
	f.admit(t, "early")
	f.admit(t, "pardoned")
	kept, again, revoked := f.admit(t, "kept"), f.admit(t, "again"), f.admit(t, "revoked")
	f.commit(t, f.Leave(f.admit(t, "left")))
	since := control.EventQuery{After: control.EndOf(f.State.Height())}
	f.commit(t, f.Remove(0, 1, 1, true, f.Revouch(1, kept)))
	first := f.events(since)
	want := []string{"authority-change ", "cut-off pardoned", "re-vouch kept", "cut-off again", "cut-off revoked"}
	if !slices.Equal(told(first), want) || first[0].ID.Index != 0 {
		t.Fatalf("the removal gives %+v", first)
	}
	f.commit(t, f.Sign(1, trust.Update{Kind: trust.KindRevouch, Revouches: []trust.Revouch{f.Revouch(1, again)}}))
	f.commit(t, f.Revoke(1, revoked))
	f.commit(t, f.Remove(0, 1, 2, true))
	later := f.events(since)
	if !reflect.DeepEqual(later[:len(first)], first) {
		t.Errorf("later it gives %+v", later)
	}
	for i, e := range later {
		if rest := f.events(control.EventQuery{After: e.ID}); !reflect.DeepEqual(rest, later[i+1:]) {
			t.Errorf("after %v come %q", e.ID, told(rest))
		}
	}
	since.Depots, since.Machine = []string{"leeds"}, "pardoned"
	if got := told(f.events(since)); !slices.Equal(got, []string{"cut-off pardoned", "reinstate pardoned"}) {
		t.Errorf("one machine has %q", got)
	}
}

func TestAMachineThatWasCutOffWhileUnknownHasItsEventWhenItReturns(t *testing.T) {
	f := newFleet()
	k := f.Credential(f.unseen("suspect"))
	f.recoverWith(t)
	f.commit(t, f.Remove(0, 1, 0, true))
	since := control.EventQuery{After: control.EndOf(f.State.Height())}
	f.commit(t, trust.NewRestoration(f.State.Summary.Recovered(), k))
	if got := told(f.events(since)); len(got) != 2 || got[1] != "cut-off suspect" {
		t.Errorf("its return gives %q", got)
	}
}

func TestPassageAgreesWithTheGate(t *testing.T) {
	f, verifier := newFleet(), new(trust.Verifier)
	var credentials []*trust.Credential
	for _, name := range []string{"trusted", "denied", "revoked", "cut off", "cut off and denied", "cut off and revoked"} {
		credentials = append(credentials, f.Credential(f.admit(t, name)))
	}
	f.commit(t, f.Remove(0, 1, 3, true))
	f.commit(t, f.Approved(trust.NewRevocation([]trust.Target{credentials[2].Target(), credentials[5].Target()})))
	denials := blocklist.New(&f.State.Sight)
	for _, k := range []*trust.Credential{credentials[1], credentials[4]} {
		trusttest.Must(0, denials.Add(verifier, f.SignHold(trust.Hold{Signer: 1, Ticket: trust.Ticket(denials.Len()), Machine: k.Target().Ref()}))[0].Err)
	}
	for _, lockOff := range []bool{false, true} {
		peer := gate.View{Verifier: verifier, Head: &f.State.Sight, Denials: denials, LockOff: lockOff}
		for _, k := range credentials {
			m := trusttest.Must(trusttest.Must(NewView(f.Ledger, denials).Resolve([]string{k.Name}))())[0].Machine
			if _, err := peer.JudgeListed(k); (m.Passage(lockOff) == control.Passes) != (err == nil) {
				t.Errorf("%s is %s, and with the lock off (%v) the gate says %v", k.Name, m.State, lockOff, err)
			}
		}
	}
}
