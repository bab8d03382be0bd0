package service

import (
	"testing"

	"meshlock/internal/operator/control"
)

func TestOnlyAMachineThatSeemsOffIsExcusedFromConfirming(t *testing.T) {
	for _, c := range []struct {
		answer, call       string
		siteConfirmed, off bool
	}{
		{control.Silent, "", true, true},
		{control.Silent, control.CallUnanswered, true, true},
		{control.Silent, control.CallRefused, true, true},
		{control.Silent, control.CallAnswered, true, false},
		{control.Behind, "", true, false},
		{control.Unreached, control.CallUnanswered, true, false},
		{control.Unasked, "", true, false},
		{control.Silent, control.CallUnanswered, false, false},
		{control.Silent, control.CallRefused, false, false},
	} {
		fleet := &control.Fleet{Depots: []control.DepotTally{{Depot: "york", Tally: control.Tally{Confirmed: 1}}},
			Listed: []control.MachineReport{{Depot: "york", Answer: c.answer, Call: c.call, SiteConfirmed: c.siteConfirmed}}}
		if e := sortOut(fleet, true); e.Complete != c.off || len(e.Off)+len(e.Unconfirmed) != 1 || sortOut(fleet, false).Complete {
			t.Errorf("%+v gives %+v", c, e)
		}
	}
}
