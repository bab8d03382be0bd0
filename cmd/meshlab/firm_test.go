package main

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/report"
	"meshlock/internal/sim/simtest"
)

func TestARunWithLossADataCentreAndTrafficRelays(t *testing.T) {
	firm, err := os.ReadFile("testdata/firm.json")
	path, out := filepath.Join(t.TempDir(), "public.json"), t.TempDir()
	public := regexp.MustCompile(`"nat": \{.*?\},`).ReplaceAll(firm, nil)
	if err != nil || bytes.Equal(public, firm) || os.WriteFile(path, public, 0o600) != nil {
		t.Fatal("cannot take the NATs out of the scenario: ", err)
	}
	expectExit(t, 0, "run", path, "--out", out)
	// The scenario's shortest path is half of 8 ms and of 2 ms.
	const shortest = 5
	r, raw := readReport(t, out)
	if r.Path.Count != r.Enforced.Count || r.Path.P50 < shortest || r.Excess.Max >= r.Enforced.Max || r.Machine.Syncs == 0 ||
		r.FirstEnforced.Count == 0 || r.LoneEnforced.Count >= r.Enforced.Count || r.Paths.Direct <= 5*r.Paths.Relayed {
		t.Errorf("the report does not show what the scenario asks for:\n%s", raw)
	}
	// Every pair can dial, but a call whose first packet is lost may go through a relay.
	if r.Paths.Relayed != 0 {
		simtest.ExpectedFailure(t)("%d exchanges went through a relay, and %d directly", r.Paths.Relayed, r.Paths.Direct)
	}
}

// expectHops requires a run behind NAT to have traced denials from the signers, through links and down the depots.
func expectHops(t *testing.T, rec *record.Record, r report.Report) {
	t.Helper()
	hops, timed := map[record.Way]int{}, map[record.Way]int{}
	for _, p := range rec.Progress {
		for _, hop := range p.Hops {
			if hops[hop.Way]++; hop.Entered > hop.Due {
				timed[hop.Way]++
			}
		}
	}
	if hops[record.Unknown] > 0 || hops[record.ParentDatagram] == 0 || timed[record.SignerDatagram] == 0 || timed[record.Link] == 0 {
		t.Errorf("the hops by their ways are %v, and those timed on a line %v", hops, timed)
	}
	if len(rec.Pulses) == 0 || r.Time.Calls.Bands[0].Count == 0 || r.Time.Revocations.Phases[0].Count != r.Enforced.Count {
		t.Errorf("%d pulses, and the time is told as %+v", len(rec.Pulses), r.Time)
	}
}

// Every pair must connect. That a relayed call can take over P6's 5 s while relays fail is an expected failure.
func TestBehindNATEveryPairConnects(t *testing.T) {
	out := t.TempDir()
	run := meshlab(t, "run", "testdata/firm.json", "--out", out)
	output, _ := run.CombinedOutput()
	if code := run.ProcessState.ExitCode(); code != 0 && code != exitBroken {
		t.Fatalf("the run exited with %d:\n%s", code, output)
	}
	rec, err := record.Read(filepath.Join(out, record.Dir))
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range rec.Exchanges {
		if e.Error != "" && e.Purpose != record.Transfer {
			t.Errorf("machine %d got no reply from machine %d", e.From, e.To)
		}
	}
	r, raw := readReport(t, out)
	for _, name := range report.Promises {
		if promise := r.Promises[name]; name == "P6" && promise.Broken > 0 && promise.Broken <= promise.Checked/5 {
			simtest.ExpectedFailure(t)("P6 was broken in %d of %d checks: %q", promise.Broken, promise.Checked, promise.Examples)
		} else if promise.Broken > 0 {
			t.Errorf("%s was broken %d times: %q", name, promise.Broken, promise.Examples)
		}
	}
	expectHops(t, rec, r)
	if r.Paths.Direct == 0 || r.Paths.Relayed == 0 || r.MachinesAtHead != r.Machines {
		t.Errorf("hidden machines do not use both kinds of path, or do not follow the log:\n%s", raw)
	}
}

func TestP7ARunWithAccessRules(t *testing.T) {
	out := t.TempDir()
	expectExit(t, 0, "run", "testdata/rules.json", "--out", out)
	if r, raw := readReport(t, out); r.Rules.Count < int64(r.Machines) || r.Promises["P7"].Checked == 0 {
		t.Errorf("the report does not show what the scenario asks for:\n%s", raw)
	}
}
