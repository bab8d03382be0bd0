package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"meshlock/internal/lab/scenario"
)

// A campaign is a series of random schedules with consecutive seeds.
type campaign struct {
	out                      string
	seed                     int64
	runs, parallel, machines int
}

func randomCommand() *cobra.Command {
	var c campaign
	command := &cobra.Command{
		Use:     "random --out DIR",
		Short:   "Run random schedules of overlapping faults and lies",
		Long:    "Random runs one schedule for each seed. It keeps DIR/SEED, with the scenario and the record, for each that fails.",
		Example: "  meshlab random --runs 200 --parallel 8 --out /tmp/random\n  meshlab random --machines 40000 --seed 7 --out /tmp/random",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("seed") {
				c.seed = rand.Int64N(1e9)
			}
			return c.run(command.Context())
		},
	}
	flags := command.Flags()
	flags.StringVar(&c.out, "out", "", "run in `DIR`")
	flags.Int64Var(&c.seed, "seed", 0, "the first seed (default: a new one)")
	flags.IntVar(&c.runs, "runs", 1, "the number of schedules")
	flags.IntVar(&c.parallel, "parallel", 1, "how many run side by side")
	flags.IntVar(&c.machines, "machines", scenario.MinRandomMachines, "the size of the fleet")
	_ = command.MarkFlagRequired("out")
	return command
}

func (c campaign) run(ctx context.Context) error {
	if c.runs < 1 || c.parallel < 1 || c.machines < scenario.MinRandomMachines {
		return fmt.Errorf("--runs and --parallel must be at least 1, and --machines at least %d", scenario.MinRandomMachines)
	}
	programs, err := findPrograms(ctx, true)
	if err != nil {
		return err
	}
	defer programs.remove()
	var failed atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(c.parallel)
	for i := int64(0); i < int64(c.runs) && ctx.Err() == nil; i++ {
		group.Go(func() error {
			passed, err := c.runOne(ctx, programs, c.seed+i)
			if !passed {
				failed.Add(1)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("%d of %d schedules failed, from seed %d\n", failed.Load(), c.runs, c.seed)
	if failed.Load() > 0 {
		return errBroken
	}
	return nil
}

// runOne gives a schedule a process of its own, and disks that lose unsynced
// writes at a crash. One that the lab cannot run counts as failed.
func (c campaign) runOne(ctx context.Context, p programs, seed int64) (passed bool, err error) {
	dir := filepath.Join(c.out, fmt.Sprint(seed))
	path, cache := filepath.Join(dir, "scenario.json"), filepath.Join(dir, "cache")
	if err := writeSchedule(path, scenario.Random(seed, c.machines)); err != nil {
		return false, err
	}
	run := exec.CommandContext(ctx, p.meshlab, "run", path, "--out", dir, "--cache", cache, "--disk", scenario.MemoryDisk, "--meshlock", p.meshlock)
	run.Cancel = func() error { return run.Process.Signal(syscall.SIGTERM) }
	output, outcome := run.CombinedOutput()
	if ctx.Err() != nil {
		return false, context.Cause(ctx)
	}
	if outcome == nil {
		fmt.Printf("seed %d passed\n", seed)
		return true, os.RemoveAll(dir)
	}
	log := filepath.Join(dir, "output.txt")
	fmt.Printf("seed %d FAILED (%v): see %s\n", seed, outcome, log)
	return false, errors.Join(os.WriteFile(log, output, 0o644), os.RemoveAll(cache))
}

// writeSchedule refuses a directory that exists, since a run that passes deletes its own.
func writeSchedule(path string, s *scenario.Scenario) error {
	data, err := json.MarshalIndent(s, "", " ")
	if err != nil {
		return err
	}
	dir := filepath.Dir(path)
	if err := errors.Join(os.MkdirAll(filepath.Dir(dir), 0o755), os.Mkdir(dir, 0o755)); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}
