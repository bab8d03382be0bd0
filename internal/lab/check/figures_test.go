package check

import (
	"math"
	"net/netip"
	"testing"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/report"
	"meshlock/internal/lab/scenario"
)

func expectSummary(t *testing.T, name string, got, want report.Latency) {
	t.Helper()
	near := func(a, b float64) bool { return math.Abs(a-b) <= b/500 }
	if got.Count != want.Count || !near(got.P50, want.P50) || !near(got.Max, want.Max) {
		t.Errorf("%s is %+v, want %+v", name, got, want)
	}
}

func TestEnforcementIsSplitIntoThePathAndTheExcess(t *testing.T) {
	f := newFixture()
	f.Runs[0].Delays = record.Delays{Depots: []int64{30_000, 10_000}, Signers: []int64{50_000, 5_000}}
	f.Submissions[2].Signer = new(1)
	// Two machines of depot 0 and three of depot 1 enforce the revocation after 100 ms.
	r := f.check(t)
	expectSummary(t, "path_ms", r.Path, report.Latency{Count: 5, P50: 15, Max: 35})
	expectSummary(t, "excess_ms", r.Excess, report.Latency{Count: 5, P50: 85, Max: 85})
}

func TestTheLoneAndTheFirstRevocationsAreReportedApart(t *testing.T) {
	for _, do := range []scenario.Action{scenario.RevokeMachines, scenario.ConcurrentSigners, scenario.BurstJoins} {
		f := newFixture()
		second := f.commit(record.Revoke, f.machines[remote], f.net.Revoke(1, f.machines[remote]))
		for id := range intruder {
			f.delay(id, second, float64(second)+0.4)
		}
		f.fault(scenario.Event{Do: do}, record.Fault{Start: at(float64(second)), End: at(float64(second) + 1)})
		r := f.check(t)
		all, first := report.Latency{Count: 9, P50: 100, Max: 400}, report.Latency{Count: 5, P50: 100, Max: 100}
		expectSummary(t, "enforced_ms", r.Enforced.Latency, all)
		expectSummary(t, "first_enforced_ms", r.FirstEnforced, first)
		if do == scenario.BurstJoins { // it revokes nobody
			expectSummary(t, "lone_enforced_ms", r.LoneEnforced, all)
		} else {
			expectSummary(t, "lone_enforced_ms", r.LoneEnforced, first)
		}
	}
}

func TestExchangesBetweenDepotsAreCountedByHowTheFirstReplyCame(t *testing.T) {
	address := netip.MustParseAddrPort
	for name, c := range map[string]struct {
		peer, via netip.AddrPort
		direct    bool
	}{
		"from the peer":            {address("127.0.0.5:2001"), address("127.0.0.5:2001"), true},
		"from the peer's NAT":      {address("127.224.0.2:0"), address("127.224.0.2:1777"), true},
		"from a relay":             {address("127.224.0.2:0"), address("127.0.0.9:2001"), false},
		"from a relay on its host": {address("127.0.0.5:2001"), address("127.0.0.5:2003"), false},
		"not in a datagram":        {address("127.0.0.5:2001"), netip.AddrPort{}, false},
	} {
		f := newFixture()
		f.Exchanges, f.Deliveries = nil, nil
		f.exchange(record.Load, steady, remote, 1.5, 0)
		f.Machines[remote].Tunnel, f.Deliveries[1].Via = c.peer, c.via
		f.deliver(1, f.end(remote, 1.7), steady) // a later reply does not count
		f.Deliveries[2].Via = c.peer
		f.exchange(record.Load, steady, rotator, 1.5, 0) // nor does a neighbour's
		want := report.Paths{Relayed: 1}
		if c.direct {
			want = report.Paths{Direct: 1}
		}
		if got := f.check(t).Paths; got != want {
			t.Errorf("%s: paths is %+v", name, got)
		}
	}
}

func TestSyncsAreAveragedOverTheMachines(t *testing.T) {
	f := newFixture()
	f.Usages = []record.Usage{{Machines: 3, Syncs: 20}, {Machines: 1, Syncs: 10}}
	if got := f.check(t).Machine.Syncs; got != 7.5 {
		t.Errorf("machine.syncs is %v", got)
	}
}

func TestTrafficRelaysMustBeNamedInTheLog(t *testing.T) {
	f := newFixture()
	fleet := &f.Runs[0].Scenario.Fleet
	fleet.Machines, fleet.TrafficRelays = fleet.Machines-1, 1
	if r := f.check(t); r.Record.Broken != 1 {
		t.Errorf("a log that names no relay gave %q", r.Record.Examples)
	}
}
