package relay_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/sim"
)

// idleFor gives the replicas a beacon every ten seconds.
func (f *fleet) idleFor(d time.Duration) {
	for range d / (10 * time.Second) {
		beacon := trust.Beacon{Head: f.network.State.Head(), Time: uint64(f.replicas[0].Env().Now().UnixMilli())}
		beacon.Votes = f.network.Quorum(beacon.Statement(f.network.ID))
		for _, replica := range f.replicas {
			if err := replica.Feed.OfferBeacon(beacon); err != nil {
				f.t.Fatal(err)
			}
		}
		f.Run(10 * time.Second)
	}
}

func TestAnIdleLeafIsQuiet(t *testing.T) {
	// A frame also costs a TLS record, its packet's headers and an acknowledgement. A beacon of eight votes has seven more than this one.
	const perFrame, perDatagram, moreVotes, minutes = 22 + 66 + 66, 42, 7 * 65, 10
	f := newFleet(t, 1, false)
	f.idleFor(5 * time.Minute)
	leaves, messages, bytes := f.nodes(f.machines[4:150]), 0, 0
	f.Meter = func(from, to *sim.Node, kind sim.Traffic, size int) {
		for _, end := range []*sim.Node{from, to} {
			if slices.Contains(leaves, end) {
				bytes += size + map[sim.Traffic]int{sim.Frame: perFrame, sim.Probe: perDatagram}[kind]
			}
		}
		if slices.Contains(leaves, to) {
			messages++
		}
	}
	f.idleFor(minutes * time.Minute)
	each := float64(len(leaves) * minutes)
	perMinute, perDay := float64(messages)/each, (float64(bytes)/each+6*moreVotes)*24*60/1e6
	t.Logf("%.1f messages received a minute, and %.1f MB a day both ways", perMinute, perDay)
	if perMinute > 20 || perDay > 12 {
		t.Fail()
	}
}

func TestMachinesThatReturnFromACrashCostAboutTwoDialsEach(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		f.idleFor(5 * time.Minute)
		crashed := f.Rand().Perm(len(f.machines))[:len(f.machines)*3/10]
		for _, i := range crashed {
			f.machines[i].PowerOff()
		}
		f.rotateFor(12 * time.Second)
		own, others := 0, 0
		f.Dialled = func(from *sim.Node, _ string) {
			if slices.ContainsFunc(crashed, func(i int) bool { return f.machines[i].Node == from }) {
				own++
			} else {
				others++ // to go back to a parent or a twin
			}
		}
		for _, i := range crashed {
			f.machines[i].Restart()
		}
		f.rotateFor(15 * time.Second)
		f.expectTree("after the return")
		f.t.Logf("the %d that crashed dialled %d times, and the others %d", len(crashed), own, others)
		if own > len(crashed)*5/2 || others > 2*(len(f.machines)-len(crashed)) {
			f.t.Fail()
		}
	})
}

func TestSourcesThatAreOnlySlowCauseFewDials(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		f.idleFor(5 * time.Minute)
		dials := 0
		f.Dialled = func(*sim.Node, string) { dials++ }
		for range 8 {
			for _, n := range slices.Concat(f.replicas, f.machines[:2]) {
				f.After(0, func() { n.Block(7 * time.Second) })
			}
			f.commit(f.replicas, f.network.Rotate(f.keys[189]))
			f.Run(7500 * time.Millisecond)
		}
		f.t.Logf("%d dials", dials)
		if dials > len(f.machines)/2 {
			f.t.Fail()
		}
	})
}
