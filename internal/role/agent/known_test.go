package agent_test

import (
	"flag"
	"testing"
	"time"
)

var knownMisses = flag.Bool("known-misses", false, "fail the tests of known issues that show their faults")

// expectFailure reports whether a fault of docs/known-issues.md has shown.
func expectFailure(t *testing.T, failed bool, fault string) {
	t.Helper()
	switch {
	case !failed:
		t.Log("open, but passed: see docs/known-issues.md")
	case *knownMisses:
		t.Error(fault)
	default:
		t.Log("expected failure:", fault)
	}
}

// This is an expected failure. Each step of opening a link has 5 s, so no link opens on a slower path.
func TestAHailBringsARevocationAtARoundTripOfOverFiveSeconds(t *testing.T) {
	const roundTrip = 5200 * time.Millisecond
	f, till, stolen, office, absent := cutOffDepot(t, 0)
	f.talk(office, till)
	shedding := func() bool { return true }
	office.node.Sheds, till.node.Sheds = shedding, shedding
	f.world.Run(10 * time.Second)
	f.know(office, stolen, absent, 10, 0)
	f.world.Run(20 * time.Second)
	office.node.Sheds, till.node.Sheds = nil, nil
	hearsAt := func(roundTrip time.Duration) bool {
		office.node.Distance, till.datagramLag, office.datagramLag = roundTrip/2, roundTrip/2, roundTrip/2
		for range 4 {
			hail(till, office)
			f.world.Run(30 * time.Second)
		}
		return !f.send(stolen, till)
	}
	expectFailure(t, !hearsAt(roundTrip), "the revoked machine is still answered after two minutes")
	if !hearsAt(time.Second) {
		t.Error("the revocation does not come once the path is quicker")
	}
}
