package check

import (
	"math"
	"net/netip"
	"strings"
	"testing"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/report"
)

type hop struct {
	machine record.MachineID
	record.Hop
}

func expectMeans(t *testing.T, job report.Job, band report.Band, want map[int]float64) {
	t.Helper()
	for part, name := range job.Parts {
		if math.Abs(band.Means[part]-want[part]) > 0.002 {
			t.Errorf("%s: %s took %.3f ms, want %.3f", band.Name, name, band.Means[part], want[part])
		}
	}
}

// The signer's datagram goes to the crasher, which passes it on a link to depot 0, and from there it goes down to the rotator.
func TestTheLastMachinesTimeIsDividedAlongItsPath(t *testing.T) {
	f := newFixture()
	f.Runs[0].Scenario.Fleet.Depots, f.Runs[0].Delays.Depots = 2, []int64{10_000, 5_000}
	address := netip.MustParseAddrPort("192.0.2.1:7")
	f.Machines[steady].Address, f.Machines[rotator].Worker = address, 1
	f.Pulses = []record.Pulse{{Worker: 1, From: at(4), To: at(4.1), Overslept: 30_000}}
	f.hops = []hop{
		{crasher, record.Hop{Way: record.SignerDatagram, Taken: at(4.008), Entered: 6_000, Due: 1_000, Verified: 100, PassedOn: 300}},
		{steady, record.Hop{Way: record.Link, Sender: record.SenderWith(f.Machines[crasher].Identity), Taken: at(4.040),
			Entered: 26_000, Due: 2_000, Line: 3_000, Repair: 11_000, Verified: 200, PassedOn: 1_000}},
		{rotator, record.Hop{Way: record.ParentDatagram, Sender: record.SenderAt(address), Taken: at(4.080), Verified: 400, PassedOn: 400}},
	}
	for id, closed := range map[record.MachineID]float64{crasher: 4.009, remote: 4.010, joiner: 4.010, steady: 4.042, rotator: 4.081} {
		f.denials = append(f.denials, denial{id, at(closed), 0}, denial{id, at(closed + 0.004), record.Stored})
	}
	r := f.check(t)
	job := r.Time.Revocations
	last := job.Bands[2]
	expectMeans(t, job, last, map[int]float64{
		signing: 2, distance: 5 + 5 + 10, computing: 0.1 + 0.2 + 0.4 + 0.6, sending: 0.2 + 0.8, disk: 4,
		forProcessor: 1 + 2 + 39, forLine: 3, forLostPacket: 11, forHosts: 0.7,
	})
	if want := "Waiting for a processor; in from another depot; a host's cores were busy"; len(last.Causes) != 1 || last.Causes[0].Name != want {
		t.Errorf("the causes are %+v", last.Causes)
	}
	if job.Phases[onDisk].Latency != r.Enforced.Latency || math.Round(job.Phases[reachedDepot].Max) != 38 || math.Round(job.Phases[reachedMachine].Max) != 80 {
		t.Errorf("the phases are %+v", job.Phases)
	}
	if !strings.Contains(job.Slowest[0], "machine 3 of depot 1 by the signer's datagram at 8, machine 0 of depot 0 by a link at 40, machine 1 of depot 0 by a datagram at 80") {
		t.Errorf("the last one is told as %q", job.Slowest[0])
	}
}

func TestAMachineThatHadNoDenialWaitedForTheBlock(t *testing.T) {
	job := newFixture().check(t).Time.Revocations
	expectMeans(t, job, job.Bands[0], map[int]float64{signing: 10, forAnotherWay: 90})
}

func TestAFirstCallIsDividedIntoItsPhases(t *testing.T) {
	f := newFixture()
	f.Pulses = []record.Pulse{{From: at(1.5), To: at(1.6), Lines: []record.Line{{Depot: 1, Up: 200_000}}}}
	f.Exchanges[0].Began, f.Exchanges[0].Met, f.Deliveries[0].Session = at(1.501), at(1.503), at(1.506)
	r := f.check(t)
	job := r.Time.Calls
	expectMeans(t, job, job.Bands[2], map[int]float64{0: 1, 1: 2, 2: 3, 3: 4, 4: 10})
	if got := job.Bands[2].Causes[0].Name; got != "The reply; to a public machine; a line was full" || r.Time.Seconds[0].FullUplinks != 1 {
		t.Errorf("the cause is %q, in %+v", got, r.Time.Seconds)
	}

	f.Deliveries[0].Session = at(1)
	if calls := f.check(t).Time.Calls.Phases[answered].Count; calls != 0 {
		t.Errorf("%d exchanges in an earlier session count as first calls", calls)
	}
}
