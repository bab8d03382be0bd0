package query

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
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

func (f *fleet) eventLines(kinds ...string) (lines []string) {
	turn := func(run func(*ledger.Ledger) error) error { return run(f.Ledger) }
	for _, e := range trusttest.Must(f.view().Events(control.EventQuery{Kinds: kinds}, turn)).List {
		lines = append(lines, fmt.Sprint(e.Height, " ", e.Kind, " ", e.Name, " ", e.By, " ", cmp.Or(e.Note, new(control.Note)).Reason))
	}
	return lines
}

func TestEachMachineGetsOneNoteWheneverItsReasonIsSealed(t *testing.T) {
	f, reason := newFleet(), &trust.Reason{Salt: [16]byte{1}, Text: "theft"}
	a, b, c := f.admit(t, "a"), f.admit(t, "b"), f.admit(t, "c")
	hold := func(m *trusttest.Machine) *trust.Hold {
		h := *f.Hold(1, 0, m)
		h.Motive.Reason = reason.Digest()
		return f.SignHold(h)
	}
	f.commit(t, hold(a).Update(nil))
	if note := f.resolve("a").Machine.Revoked.Note; note != nil || len(f.eventLines("note")) > 0 {
		t.Fatalf("before the text is sealed, the note is %+v", note)
	}
	f.commit(t, hold(b).Update(reason))
	f.commit(t, f.Record(1, reason))
	f.commit(t, hold(c).Update(nil))
	want := []string{"5 note b [signer-1] theft", "5 note a [signer-1] theft", "7 note c [signer-1] theft"}
	if got := f.eventLines("note"); !slices.Equal(got, want) {
		t.Errorf("the notes are %q", got)
	}
	if note := f.resolve("a").Machine.Revoked.Note; note == nil || note.Reason != "theft" {
		t.Errorf("the note is %+v", note)
	}
}

func TestWhatAHealCarriesOverNamesNoSigner(t *testing.T) {
	f := newFleet()
	stolen, doubted := f.Credential(f.admit(t, "stolen")), f.Credential(f.admit(t, "doubted"))
	f.commit(t, f.VoteFor(&trust.Heal{Tokens: []trust.PublicKey{{1}}, Ends: []trust.HealEnd{
		{Machine: stolen.Target().Ref()}, {Machine: doubted.Target().Ref(), Standing: roster.Standing{Holder: roster.HeldBy(0), Times: 1}},
	}}))
	for name, state := range map[string]string{"stolen": control.StateRevoked, "doubted": control.StateSuspended} {
		if m := f.resolve(name).Machine; m.State != state || !strings.Contains(m.Reason, "lost branch") || strings.Contains(m.Reason, "signer") {
			t.Errorf("%s is %s: %s", name, m.State, m.Reason)
		}
	}
	if got := f.eventLines("revoke", "suspend", "heal"); !slices.Equal(got, []string{"3 revoke stolen [] ", "3 suspend doubted [] ", "3 heal  [] "}) {
		t.Errorf("the events are %q", got)
	}
	if log := trusttest.Must(f.view().Log(control.LogRequest{Limit: 1}))[0]; len(log.By) > 0 || !slices.Equal(log.Items[1:], []string{"stolen is revoked", "doubted is suspended"}) {
		t.Errorf("the log has %+v", log)
	}
}

func TestAPlanCountsItsLargestDepots(t *testing.T) {
	for depots, want := range map[string]string{
		"hull Hull":     "2 machines in hull",
		"a b b":         "3 machines in 2 depots (2 in b, 1 in a)",
		"a b c d e f f": "7 machines in 6 depots (2 in f, 1 in a, 1 in b, 1 in c, 2 elsewhere)",
	} {
		if got := CountByDepot(strings.Fields(depots)); got != want {
			t.Errorf("%s: %s", depots, got)
		}
	}
}
