package service

import (
	"testing"

	"meshlock/internal/operator/control"
)

func TestOnlyAMachineThatSeemsOffIsExcusedFromConfirming(t *testing.T) {
	depots := []control.DepotTally{{Depot: "Leeds", Tally: control.Tally{Confirmed: 1}}, {Depot: "york"}}
	for _, c := range []struct {
		depot, answer, call string
		off                 bool
	}{
		{"leeds", control.Silent, "", true},
		{"leeds", control.Silent, control.CallUnanswered, true},
		{"leeds", control.Silent, control.CallAnswered, false},
		{"leeds", control.Behind, "", false},
		{"leeds", control.Unreached, control.CallUnanswered, false},
		{"leeds", control.Unasked, "", false},
		{"york", control.Silent, control.CallUnanswered, false},
		{"york", control.Silent, control.CallRefused, true},
	} {
		fleet := &control.Fleet{Depots: depots, Listed: []control.MachineReport{{Depot: c.depot, Answer: c.answer, Call: c.call}}}
		if e := sortOut(fleet, true); e.Complete != c.off || len(e.Off)+len(e.Unconfirmed) != 1 || sortOut(fleet, false).Complete {
			t.Errorf("%+v gives %+v", c, e)
		}
	}
}
