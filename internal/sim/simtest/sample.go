package simtest

import (
	"flag"
	"fmt"
	"slices"
	"testing"
)

var sweep = flag.Uint64("sweep", 0, "run each test that has a sample of seeds on this many seeds instead")

// A Sample has the seeds of a test whose limits the product misses on some seeds. docs/known-issues.md lists those tests.
type Sample struct {
	// The test must meet its limits on each seed in Holding. On those in Missing, a miss is an expected failure.
	Holding, Missing []uint64
}

// A Trial is a test on one seed of a Sample.
type Trial struct {
	*testing.T
	Seed            uint64
	excused, missed bool
}

// Run runs a test on each seed, in parallel.
func (s Sample) Run(t *testing.T, test func(*Trial)) {
	seeds := slices.Concat(s.Holding, s.Missing)
	if *sweep > 0 {
		seeds = nil
		for seed := range *sweep {
			seeds = append(seeds, seed)
		}
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			trial := &Trial{T: t, Seed: seed, excused: !Strict() && slices.Contains(s.Missing, seed)}
			test(trial)
			if trial.excused && !trial.missed {
				t.Log("open, but passed: look for another seed with -sweep")
			}
		})
	}
}

// Miss reports that the product has missed a limit.
func (t *Trial) Miss(format string, args ...any) {
	t.Helper()
	t.missed = true
	if t.excused {
		ExpectedFailure(t)(format, args...)
	} else {
		t.Errorf(format, args...)
	}
}
