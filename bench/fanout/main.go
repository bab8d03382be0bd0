// Fanout times a revocation through meshlock, and through the design that would most likely replace it:
// three etcd members, grpc-proxy in each depot, and machines that watch, verify and store signed updates.
//
//	fanout [-machines 10000] [-rounds 3] [-cases calm,wan] [-systems meshlock,etcd-twin]
//
// Each case is a lab scenario. The systems run it in turn on this host, with the same depots, delays, losses
// and times of revocation, and each round has a new seed. A line is printed for each run, and a table at the end.
// The program starts itself for etcd's members, and for the processes that hold its proxies and machines.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"meshlock/internal/lab/report"
	"meshlock/internal/lab/scenario"
)

// A system is meshlock, or one way to deploy etcd.
type system string

const (
	meshlock system = "meshlock"
	// In etcdDirect each machine watches a member.
	etcdDirect system = "etcd-direct"
	// In etcdProxy each depot has two proxies. A machine watches one, and turns to the other when gRPC's keep-alive fails.
	etcdProxy system = "etcd-proxy"
	// In etcdTwin a machine watches both proxies, which follow different members. So it waits out no timeout, and pays twice.
	etcdTwin system = "etcd-twin"
)

var systems = []system{meshlock, etcdDirect, etcdProxy, etcdTwin}

// A result is one run's figures, with the meanings that the lab's report gives them.
type result struct {
	Enforced report.Latency
	// ServerCPUSeconds is that of the replicas or members. MachineCPUMS is a mean, and includes the proxies.
	ServerCPUSeconds, MachineCPUMS float64
}

type options struct {
	machines, rounds int
	seed             int64
	cases, systems   string
	meshlab          string
	// conductor, role and number are set in the processes that the program starts.
	conductor, role string
	number          int
}

func main() {
	var o options
	flag.IntVar(&o.machines, "machines", 10000, "the size of the fleet")
	flag.IntVar(&o.rounds, "rounds", 3, "how often each system runs each case")
	flag.Int64Var(&o.seed, "seed", 1, "the first round's seed")
	flag.StringVar(&o.cases, "cases", strings.Join(caseNames, ","), "the cases to run")
	flag.StringVar(&o.systems, "systems", "meshlock,etcd-proxy,etcd-twin", fmt.Sprint("the systems to run, of ", systems))
	flag.StringVar(&o.meshlab, "meshlab", "", "the meshlab program, with meshlock beside it (default: build both)")
	flag.StringVar(&o.conductor, "conductor", "", "internal: serve the conductor at this address")
	flag.StringVar(&o.role, "role", "", "internal: as a member or a worker")
	flag.IntVar(&o.number, "number", 0, "internal: with this number")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "fanout:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options) error {
	if o.conductor != "" {
		return serve(ctx, o)
	}
	cases, casesErr := choose("-cases", o.cases, caseNames)
	chosen, systemsErr := choose("-systems", o.systems, systems)
	if err := errors.Join(casesErr, systemsErr); err != nil {
		return err
	}
	if flag.NArg() > 0 || o.machines < leastMachines || o.rounds < 1 {
		return fmt.Errorf("want only flags, with at least %d machines and one round", leastMachines)
	}
	dir, err := os.MkdirTemp("", "fanout-")
	if err != nil {
		return err
	}
	if o.meshlab == "" && slices.Contains(chosen, meshlock) {
		if o.meshlab, err = buildLab(ctx, dir); err != nil {
			return err
		}
	}
	results := table{}
	for round := range int64(o.rounds) {
		for _, name := range cases {
			for _, sys := range chosen {
				r, err := runOnce(ctx, o, sys, newCase(name, o.machines, o.seed+round), filepath.Join(dir, "run"))
				if err != nil {
					return fmt.Errorf("%s, %s: %w (its files are in %s)", name, sys, err, dir)
				}
				results.add(os.Stderr, name, sys, r)
			}
		}
	}
	results.write(os.Stdout, cases, chosen)
	return os.RemoveAll(dir)
}

func runOnce(ctx context.Context, o options, sys system, s *scenario.Scenario, dir string) (r result, err error) {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return r, err
	}
	if sys == meshlock {
		r, err = runLab(ctx, o.meshlab, s, dir)
	} else {
		r, err = runEtcd(ctx, sys, s, dir)
	}
	if err != nil {
		return r, err
	}
	return r, os.RemoveAll(dir)
}

func choose[T ~string](flag, list string, known []T) (chosen []T, err error) {
	for name := range strings.SplitSeq(list, ",") {
		if !slices.Contains(known, T(name)) {
			return nil, fmt.Errorf("%s names %q: want some of %v", flag, name, known)
		}
		chosen = append(chosen, T(name))
	}
	return chosen, nil
}
