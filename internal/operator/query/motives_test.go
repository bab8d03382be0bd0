package query

import (
	"strings"
	"testing"

	"meshlock/internal/core/trust"
)

func TestAReasonIsFoundUnderAnyStandInOfItsMachine(t *testing.T) {
	for _, on := range []bool{false, true} {
		f := newFleet()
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
	f := newFleet()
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
