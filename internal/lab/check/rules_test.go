package check

import (
	"testing"

	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
)

func TestP7IsBrokenByEachEndThatHeldTheRules(t *testing.T) {
	for behind, want := range []int{4, 2, 0} {
		f := newFixture()
		height := f.commit(record.Authority, f.machines[steady], f.net.Set(func(s *trust.Settings) { s.SetAccess(string((&rules.Set{Mode: rules.Enforce}).Encode())) }))
		f.fault(scenario.Event{Do: scenario.ChangeRules}, record.Fault{Start: at(6), End: at(6.01), Change: height, Approved: at(6)})
		for _, id := range []record.MachineID{steady, remote}[:behind] {
			f.delay(id, height, 12)
		}
		f.Deliveries = nil // the fixture has a later exchange
		f.exchange(record.Forbidden, steady, remote, 8, 0)
		r := f.check(t)
		if got := r.Promises["P7"]; got.Broken != want {
			t.Errorf("with %d ends behind, a payload and its reply broke P7 %d times, want %d: %q", behind, got.Broken, want, got.Examples)
		}
		if slowest := r.Rules.Max; r.Rules.Count != 5 || slowest < 99 || slowest > 101 != (behind > 0) {
			t.Errorf("with %d ends behind, rules_ms is %+v", behind, r.Rules)
		}
	}
}
