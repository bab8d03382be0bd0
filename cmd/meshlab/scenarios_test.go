package main

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/lab/report"
)

var (
	scenarios   = flag.String("scenarios", "", "also run these scenarios of ../../scenarios, separated by commas")
	knownMisses = flag.Bool("known-misses", false, "fail the scenarios of known issues that show their faults")
)

// expectedFailures has the promises that docs/known-issues.md says each scenario breaks. It must keep all the others.
var expectedFailures = map[string][]string{
	"backlog-then-burst": {"P6"},
	"full-uplink":        {"P6"},
	"rush-small":         {"P6"},
	"peak":               {"P2", "P6"},
	"peak-fifth":         {"P2", "P6"},
	"firm-peak":          {"P6"},
	"firm-peak-fifth":    {"P6"},
	"wide":               {"P6"},
	"firm-tenfold":       {"P2", "P6"},
}

// expectedSlow are the scenarios that keep every promise, but in which single revocations are known to miss their target.
var expectedSlow = []string{"thin-link", "thinner-link"}

func scenarioFile(name string) string { return filepath.Join("..", "..", "scenarios", name+".json") }

// sortBroken divides the promises that a run broke into the known ones and the rest.
func sortBroken(r *report.Report, known []string) (expected, unexpected []string) {
	for _, name := range report.Promises {
		switch promise := r.Promises[name]; {
		case promise == nil || promise.Broken == 0:
		case slices.Contains(known, name):
			expected = append(expected, name)
		default:
			unexpected = append(unexpected, name)
		}
	}
	return expected, unexpected
}

func TestScenarios(t *testing.T) {
	if *scenarios == "" {
		t.Skip("name scenarios with -scenarios smoke,everything")
	}
	for name := range strings.SplitSeq(*scenarios, ",") {
		t.Run(name, func(t *testing.T) {
			if known := expectedFailures[name]; len(known) > 0 && !*knownMisses {
				runExpectedFailure(t, scenarioFile(name), known)
				return
			}
			out := t.TempDir()
			t.Log(expectExit(t, 0, "run", scenarioFile(name), "--out", out))
			if slices.Contains(expectedSlow, name) {
				expectSlowRevocations(t, out)
			}
		})
	}
}

func expectSlowRevocations(t *testing.T, out string) {
	const targetMS = 500
	switch r, _ := readReport(t, out); {
	case r.LoneEnforced.P99 <= targetMS:
		t.Log("open, but passed: see docs/known-issues.md")
	case *knownMisses:
		t.Errorf("single revocations took %v ms at p99", r.LoneEnforced.P99)
	default:
		t.Logf("expected failure: single revocations took %v ms at p99", r.LoneEnforced.P99)
	}
}

func runExpectedFailure(t *testing.T, file string, known []string) {
	out := t.TempDir()
	run := meshlab(t, "run", file, "--out", out)
	output, _ := run.CombinedOutput()
	t.Logf("%s", output)
	if code := run.ProcessState.ExitCode(); code != 0 && code != exitBroken {
		t.Fatalf("the run exited with %d", code)
	}
	r, _ := readReport(t, out)
	switch expected, unexpected := sortBroken(&r, known); {
	case r.Passed:
		t.Log("open, but passed: see docs/known-issues.md")
	case len(unexpected) > 0:
		t.Errorf("the run broke %v", unexpected)
	case len(expected) == 0 || r.Record.Broken > r.Transfers.Started-r.Transfers.Flowing: // a transfer can be late as any call can
		t.Errorf("the record lacks %q", r.Record.Examples)
	default:
		t.Logf("expected failure: the run broke %v", expected)
	}
}

func TestAnExpectedFailureExcusesOnlyTheNamedPromisesOfARealScenario(t *testing.T) {
	r := &report.Report{Promises: map[string]*report.Tally{"P1": {Broken: 1}, "P2": {}, "P6": {Broken: 1}}}
	for name, known := range expectedFailures {
		if _, err := os.Stat(scenarioFile(name)); err != nil {
			t.Error(err)
		}
		if expected, unexpected := sortBroken(r, known); !slices.Equal(expected, []string{"P6"}) || !slices.Equal(unexpected, []string{"P1"}) {
			t.Errorf("%s excuses %v, and fails for %v", name, expected, unexpected)
		}
	}
}
