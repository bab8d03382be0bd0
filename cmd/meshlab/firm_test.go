package main

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/report"
	"meshlock/internal/lab/scenario"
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
		r.FirstEnforced.Count == 0 || r.LoneEnforced.Count >= r.Enforced.Count || r.Paths.Direct == 0 || r.Paths.Relayed != 0 {
		t.Errorf("the report does not show what the scenario asks for:\n%s", raw)
	}
}

// This is an expected failure: the lab names no relay. Once it does, the run must pass.
func TestBehindNATOnlyThePairsThatNeedTraversalFail(t *testing.T) {
	out := t.TempDir()
	expectExit(t, exitBroken, "run", "testdata/firm.json", "--out", out)
	r, raw := readReport(t, out)
	for _, name := range report.Promises {
		if broken := r.Promises[name].Broken; (broken > 0) != (name == "P6") {
			t.Errorf("%s was broken %d times: %q", name, broken, r.Promises[name].Examples)
		}
	}
	if r.Paths.Direct == 0 || r.Paths.Relayed != 0 || r.MachinesAtHead != r.Machines {
		t.Errorf("hidden machines do not call out, or do not follow the log:\n%s", raw)
	}
	rec, err := record.Read(filepath.Join(out, record.Dir))
	if err != nil {
		t.Fatal(err)
	}
	machines, nats := map[record.MachineID]record.Machine{}, rec.Runs[0].Scenario.NATs()
	for _, m := range rec.Machines {
		machines[m.ID] = m
	}
	for _, e := range rec.Exchanges {
		from, to := machines[e.From], machines[e.To]
		parted := from.Depot != to.Depot && (nats[to.Depot] != scenario.NoNAT || nats[from.Depot] == scenario.NoUDP)
		if e.Error != "" && !parted && e.Purpose != record.Transfer {
			t.Errorf("machine %d could dial machine %d, and got no reply", from.ID, to.ID)
		}
	}
}

func TestAScenarioWithAccessRulesIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tags.json")
	if err := os.WriteFile(path, []byte(`{"name": "tags", "duration_s": 1, "fleet": {"machines": 9, "depots": 1, "signers": 1, "tags": 3}}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if output := expectExit(t, exitError, "run", path, "--out", t.TempDir()); !strings.Contains(output, "needs access rules") {
		t.Errorf("it said %q", output)
	}
}
