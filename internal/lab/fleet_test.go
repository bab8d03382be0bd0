package lab

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/lab/history"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/worker"
)

func TestOnlyWholeSmallDepotsRun(t *testing.T) {
	s := &scenario.Scenario{Fleet: scenario.Fleet{Machines: 400_000, Depots: 3000, DepotSkew: 0.8, Running: 20_000}}
	depots, sizes := history.Depots(s.Fleet), map[int]int{}
	for _, depot := range depots {
		sizes[depot]++
	}
	for s.Seed = range int64(30) {
		booted, err := pickBooted(s, depots)
		if err != nil || len(booted) != s.Fleet.Running {
			t.Fatalf("seed %d boots %d machines: %v", s.Seed, len(booted), err)
		}
		running := map[int]int{}
		for _, index := range booted {
			running[depots[index]]++
		}
		for depot, count := range running {
			if count != sizes[depot] || count > s.Fleet.Running/4 {
				t.Errorf("seed %d boots %d of the %d machines of depot %d", s.Seed, count, sizes[depot], depot)
			}
		}
	}
	s.Fleet = scenario.Fleet{Machines: 100, Depots: 10, Running: 45}
	if booted, err := pickBooted(s, history.Depots(s.Fleet)); len(booted) != 45 {
		t.Errorf("depots of 10 gave %d of 45 machines: %v", len(booted), err)
	}
	s.Fleet.Running = 30
	if _, err := pickBooted(s, history.Depots(s.Fleet)); err == nil || !strings.Contains(err.Error(), "a quarter") {
		t.Errorf("depots that are all too large gave %v", err)
	}
}

func TestTheLoadGoesOnlyWhereItCanDial(t *testing.T) {
	for _, share := range []float64{0.9, 1} {
		s := &scenario.Scenario{Fleet: scenario.Fleet{Machines: 100, Depots: 20, OutboundOnly: share}}
		f, random, closed := newFleet(s, history.Depots(s.Fleet)), scenario.Rand(1, "test"), s.OutboundOnlyDepots()
		f.finishPlan()
		if len(closed) != int(20*share) {
			t.Errorf("%d depots of 20 are a share of %v", len(closed), share)
		}
		for _, m := range f.machines {
			from, to := f.pair(random)
			for _, talk := range [][2]*machine{{from, to}, {m, f.partner(random, m)}, {m, f.target(random, m)}} {
				if talk[0].depot != talk[1].depot && slices.Contains(closed, talk[1].depot) {
					t.Fatalf("depot %d is to dial depot %d", talk[0].depot, talk[1].depot)
				}
			}
		}
	}
}

func TestRelaysAreTakenRoundTheDepots(t *testing.T) {
	f := newFleet(&scenario.Scenario{Fleet: scenario.Fleet{Depots: 2}}, []int{0, 0, 0, 0, 0, 1, 1, 1})
	for _, m := range f.machines {
		m.address = netip.AddrPortFrom(localhost, uint16(1+m.id))
	}
	// 4 has one follower, but more dependants than 2, which has two. 6 and 7 follow each other, and 5 is down.
	sources := map[record.MachineID]worker.Upstream{4: {}}
	for follower, source := range map[record.MachineID]int{0: 2, 1: 2, 2: 3, 3: 4, 6: 7, 7: 6} {
		sources[follower] = worker.Upstream{Source: f.machines[source].address}
	}
	if got, want := idsOf(f.relays(sources, 8)), []record.MachineID{4, 6, 3, 7, 2, 0, 1, 5}; !slices.Equal(got, want) {
		t.Errorf("picked %v, want %v", got, want)
	}
	sources[1] = worker.Upstream{Source: sources[1].Source, RelayLinks: 6}
	if got := idsOf(f.relays(sources, 1)); got[0] != 1 {
		t.Errorf("picked %v before a machine with six links to traffic relays", got)
	}
}

func TestTheDataCentreAndTheRelaysAlwaysRunAndAreNotDrawn(t *testing.T) {
	s := &scenario.Scenario{Fleet: scenario.Fleet{Machines: 410, Depots: 40, Running: 110, DataCentre: 10, TrafficRelays: 3, NAT: scenario.NATShares{Easy: 1}}}
	everyDepot := history.Depots(s.Fleet)
	booted, err := pickBooted(s, everyDepot)
	if err != nil || len(booted) != 113 || booted[100] != 400 {
		t.Fatalf("these boot: %v, %v", booted, err)
	}
	var depots []int
	for _, index := range booted {
		depots = append(depots, everyDepot[index])
	}
	f, random := newFleet(s, depots), scenario.Rand(1, "test")
	if top := slices.Sorted(slices.Values(f.peers.order[:10])); top[0] != 100 || top[9] != 109 {
		t.Errorf("the busiest peers are %v", top)
	}
	drawn := f.pick(occasion{Event: scenario.Event{Count: 100}, random: random})
	for m := f.reserve(); m != nil; m = f.reserve() {
		drawn = append(drawn, m)
	}
	if slices.Max(idsOf(drawn)) != 99 || slices.Max(f.drawDepots(random)) >= 40 {
		t.Errorf("machines %v and depots %v were drawn", idsOf(drawn), f.drawDepots(random))
	}
	relays := f.pick(occasion{Event: scenario.Event{Who: scenario.WhoTrafficRelays, Count: 3}, random: random})
	if got := slices.Sorted(slices.Values(idsOf(relays))); !slices.Equal(got, []record.MachineID{110, 111, 112}) {
		t.Errorf("the traffic relays are %v", got)
	}
	if !f.canDial(f.machines[100], f.machines[0]) {
		t.Error("the load avoids a machine behind NAT")
	}
}
