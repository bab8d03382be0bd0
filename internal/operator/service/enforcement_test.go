package service

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meshlock/internal/operator/control"
)

func fleetOf(machines ...control.MachineReport) *control.Fleet {
	fleet := &control.Fleet{Polled: true, Listed: machines}
	for _, m := range machines {
		at := slices.IndexFunc(fleet.Depots, func(d control.DepotTally) bool { return d.Depot == m.Depot })
		if at < 0 {
			at, fleet.Depots = len(fleet.Depots), append(fleet.Depots, control.DepotTally{Depot: m.Depot})
		}
		depot := &fleet.Depots[at]
		depot.Machines++
		*map[string]*int{control.Confirmed: &depot.Confirmed, control.Behind: &depot.Behind, control.Unreached: &depot.Unreached,
			control.Unasked: &depot.Unasked, control.Silent: &depot.Silent}[m.Answer]++
	}
	return fleet
}

// Each of these may be running, and may accept the revoked machine. The first five look like machines that are off.
var unconfirmed = []control.MachineReport{
	{Answer: control.Unreached}, {Answer: control.Unasked}, {Answer: control.Unreached, Mobile: true},
	{Answer: control.Unreached, Call: control.CallUnanswered}, {Answer: control.Silent, Call: control.CallRefused},
	{Answer: control.Silent, Call: control.CallAnswered}, {Answer: control.Behind}, {Answer: control.Behind, Mobile: true},
}

func TestAPlainWaitFailsWhileAnyMemberHasNotConfirmed(t *testing.T) {
	for seed := range uint64(500) {
		random, machines, missing := rand.New(rand.NewPCG(seed, 0)), make([]control.MachineReport, 12), 0
		for i := range machines {
			if machines[i].Answer = control.Confirmed; random.IntN(12) == 0 {
				machines[i], missing = unconfirmed[random.IntN(len(unconfirmed))], missing+1
			}
			machines[i].Depot = []string{"hull", "york"}[random.IntN(2)]
		}
		if e := (Service{}).sortOut(fleetOf(machines...), false); e.Complete != (missing == 0) || len(e.Unconfirmed) != missing || len(e.Off) > 0 {
			t.Fatalf("seed %d: %+v", seed, e)
		}
	}
}

func TestAWaitAcceptsOnlyTheStatedShareOfEachDepotAndOnlyIfItIsUnreached(t *testing.T) {
	confirmed, elsewhere := control.MachineReport{Answer: control.Confirmed}, control.MachineReport{Answer: control.Confirmed, Depot: "york"}
	for i, m := range unconfirmed {
		fleet := fleetOf(m, confirmed, confirmed, confirmed, elsewhere, elsewhere)
		if e := (Service{AllowUnreached: 25}).sortOut(fleet, false); e.Complete != (i < 5) || len(e.Off)+len(e.Unconfirmed) != 1 {
			t.Errorf("%+v gives %+v", m, e)
		}
		if (Service{AllowUnreached: 24}).sortOut(fleet, false).Complete || (Service{AllowUnreached: 100}).sortOut(fleet, true).Complete {
			t.Errorf("%+v is accepted beyond the share, or by a wait that needs all", m)
		}
		if (Service{}).expectsNoMore(fleet) != (i < 5) || (Service{}).expectsNoMore(fleetOf(m, elsewhere)) != (i == 2) {
			t.Errorf("the wait for %+v ends at the wrong time", m)
		}
	}
	if shutOut := fleetOf(control.MachineReport{Answer: control.Unreached, Refused: control.StateCutOff}); (Service{}).sortOut(shutOut, false).Complete {
		t.Error("the wait passes a machine that may not have heard that it is cut off")
	}
}
