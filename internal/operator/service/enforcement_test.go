package service

import (
	"testing"

	"meshlock/internal/operator/control"
)

func TestAWaitFailsForAMachineThatIsBehindOrASiteWithNoAnswer(t *testing.T) {
	for _, c := range []struct {
		control.MachineReport
		complete bool
	}{
		{control.MachineReport{Answer: control.Unreached, SiteConfirmed: true}, true},
		{control.MachineReport{Answer: control.Unasked, SiteConfirmed: true}, true},
		{control.MachineReport{Answer: control.Silent, Call: control.CallRefused, SiteConfirmed: true}, true},
		{control.MachineReport{Answer: control.Unreached, Mobile: true}, true},
		{control.MachineReport{Answer: control.Unreached, Refused: control.StateBlocked}, true},
		{control.MachineReport{Answer: control.Silent, Call: control.CallAnswered, SiteConfirmed: true}, false},
		{control.MachineReport{Answer: control.Behind}, false},
		{control.MachineReport{Answer: control.Behind, Mobile: true}, false},
		{control.MachineReport{Answer: control.Unreached, Call: control.CallUnanswered}, false},
		{control.MachineReport{Answer: control.Silent, Call: control.CallRefused}, false},
	} {
		fleet := &control.Fleet{Polled: true, Listed: []control.MachineReport{c.MachineReport}}
		if e := sortOut(fleet, false); e.Complete != c.complete || len(e.Off)+len(e.Unconfirmed) != 1 || sortOut(fleet, true).Complete {
			t.Errorf("%+v gives %+v", c, e)
		}
		if fleet.Polled = false; sortOut(fleet, false).Complete != (c.complete && c.SiteConfirmed) {
			t.Errorf("%+v is judged wrongly when only direct calls got through", c)
		}
	}
}
