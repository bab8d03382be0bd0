package query

import (
	"strings"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestAReasonIsFoundUnderAnyStandInOfItsMachine(t *testing.T) {
	for _, on := range []bool{false, true} {
		f := newFleet(trusttest.ThirdRules)
		laptop := f.unseen("laptop")
		standIn := []trust.Target{f.State.StandIns()[0].Target()}
		f.unseen("later")
		if on {
			f.recoverWith(t, laptop)
		} else {
			f.recoverWith(t)
		}
		f.commit(t, f.Sign(1, trust.Update{Kind: trust.KindRevoke, Targets: standIn}))
		f.commit(t, f.Record(1, &trust.Note{Machines: standIn, Reason: "burglary"}))
		if note := f.resolve("100.64.0.1").Machine.Revoked.Note; note == nil || note.Reason != "burglary" {
			t.Errorf("the machine came back: %t, and its note is %+v", on, note)
		}
	}
}

func TestARetryOnAnotherSignerIsShownAsLater(t *testing.T) {
	f := newFleet(trusttest.ThirdRules)
	targets := []trust.Target{f.Credential(f.admit(t, "till")).Target()}
	f.commit(t, f.Record(3, &trust.Note{Machines: targets, Reason: "discarded"}))
	f.commit(t, f.Sign(1, trust.Update{Kind: trust.KindRevoke, Targets: targets}))
	if m := f.resolve("till").Machine; strings.Contains(m.Reason, "discarded") {
		t.Errorf("an earlier request is shown: %s", m.Reason)
	}
	f.commit(t, f.Record(2, &trust.Note{Machines: targets, Reason: "INC-1"}))
	if m := f.resolve("till").Machine; m.Revoked.Note != nil || !strings.Contains(m.Reason, `a later request, to signer-2, gave reason "INC-1"`) {
		t.Errorf("%s, with the note %+v", m.Reason, m.Revoked.Note)
	}
}

func TestADiscardedRequestGuardsNoName(t *testing.T) {
	for steps, guarded := range map[string]bool{
		"note discard leave": false, "note leave": true, "discard note leave": true, "note another's leave": true,
		"note leave discard": true, "note discard leave note": true,
	} {
		f := newFleet(trusttest.ThirdRules)
		pc := f.admit(t, "pc")
		targets := []trust.Target{f.Credential(pc).Target()}
		for step := range strings.FieldsSeq(steps) {
			switch discard := (&trust.Discard{Statement: trust.Hash{1}, Approval: trust.Hash{2}}); step {
			case "note":
				f.commit(t, f.Record(1, &trust.Note{Machines: targets, Reason: "wrong sheet"}))
			case "discard":
				f.commit(t, f.Record(1, discard))
			case "another's":
				f.commit(t, f.Record(2, discard))
			case "leave":
				f.commit(t, f.Leave(pc))
			}
		}
		f.admit(t, "pc")
		if got := f.resolve("pc").Predecessor != nil; got != guarded {
			t.Errorf("%s: the name is guarded: %t", steps, got)
		}
	}
}
