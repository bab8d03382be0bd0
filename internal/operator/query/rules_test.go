package query

import (
	"testing"

	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
)

func TestADepotWhoseNameARecoveryLostIsNoSlip(t *testing.T) {
	f := outlook{members: []rules.Member{{Before: rules.Machine{Depot: trust.UnknownDepot(trust.DepotOf("york"))}}}}
	check := f.depotCheck(new(rules.Set), nil)
	if err := check("York"); err != nil {
		t.Error(err)
	}
	if check("yrok") == nil {
		t.Error("a depot with no machine passes")
	}
}
