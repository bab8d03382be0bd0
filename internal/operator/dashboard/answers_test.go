package dashboard

import (
	"testing"

	"meshlock/internal/operator/control"
)

func TestADepotOfMobileMachinesThatAreOffRaisesNoAlarm(t *testing.T) {
	vans := control.DepotTally{Depot: "vans", Tally: control.Tally{Machines: 2, Unreached: 2, Mobile: 2, MobileUnanswered: 2}}
	york := control.DepotTally{Depot: "york", Tally: control.Tally{Machines: 3, Unreached: 3, Mobile: 2, MobileUnanswered: 2}}
	if isUnheard(vans) || !isUnheard(york) {
		t.Errorf("vans is unheard: %t, and york: %t", isUnheard(vans), isUnheard(york))
	}
}

func TestAResumptionBringsTheNextPollForward(t *testing.T) {
	p := polls{suspended: 1}
	if p.pause(&overview{Status: &control.Status{Suspended: 1}}) != pollEvery || p.pause(&overview{Status: &control.Status{}}) != pollSoon {
		t.Error("the last answer of a resumed machine stands for the wrong time")
	}
}
