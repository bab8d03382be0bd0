// Package lab conducts a run: it builds a fleet, loads it, injects a
// scenario's faults and leaves a record for the checker.
//
// The conductor holds no machine and no server. It plans the run from the seed,
// and at the planned times gives orders to the hosts (package servers) and to
// their processes of machines (package worker). A run on one host is the same
// as a run on many, with that host's part played inside the conductor's process.
package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meshlock/internal/lab/history"
	"meshlock/internal/lab/layout"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/servers"
)

// Options say where and how to run a scenario.
type Options struct {
	// Out is the run's directory. It must not hold an earlier run.
	Out string
	// Cache is where generated histories are kept.
	Cache string
	// Meshlock and Meshlab are the programs to run.
	Meshlock, Meshlab string
	// Disk, if set, overrides the scenario's.
	Disk string
	// HeapCap, if set, is the most bytes that the workers' heaps may fill on each host.
	HeapCap int
	// Direct switches relaying off.
	Direct bool
	// Profile makes each worker write CPU and heap profiles of the timed part.
	Profile bool
	// Gauges samples each process's memory, open files and goroutines, in a run on one host.
	Gauges bool
	// Verbose keeps all that the agents log.
	Verbose bool
	// Hosts is the number of hosts that will dial Listen, or 0 for a run on this host alone.
	Hosts  int
	Listen string
	// Late lists more hosts, which hold machines.
	Late LateHosts
	// Patience is how long a worker or a host may take to answer, once the fleet is set up.
	Patience time.Duration
	// Progress gets a line for each stage and event.
	Progress io.Writer
}

type conductor struct {
	options  Options
	scenario *scenario.Scenario
	clock    *remote.Clock
	record   *record.Writer
	end      ending
	began    record.Time

	hosts, workers []*remote.Peer
	layout         *layout.Layout
	history        *history.History
	booted         []int // each founder's index in the whole roster
	setup          record.Setup
	fleet          *fleet
	signers        signerPool
	spoils         spoils

	steps         []step
	lastFaultEnds time.Duration
	zero          record.Time
	pending       sync.WaitGroup
	ids           atomic.Uint64

	mu    sync.Mutex
	saved saved
	// unplaced are the receipts of machines that saw their rotation take effect, but not its block.
	unplaced []record.Receipt
	leader   int // the replica last seen to lead
}

// saved is the highest block that a receipt has named.
type saved struct {
	height uint64
	at     record.Time
}

// Run runs a scenario and writes its record. An error means that the lab could
// not do that, or is ErrStuck; whether the promises held is for package check to say.
func Run(ctx context.Context, s *scenario.Scenario, options Options) error {
	c := &conductor{options: options, scenario: s, clock: remote.NewClock()}
	c.began = c.clock.Now()
	if err := c.openRecord(); err != nil {
		return err
	}
	ctx, c.end.cancel = context.WithCancelCause(ctx)
	stage, err := c.openStage(ctx)
	if err == nil {
		err = c.conduct(ctx, stage)
	}
	if cause := context.Cause(ctx); err != nil && cause != nil {
		err = cause // the rest followed from it
	}
	c.end.abort(nil)
	err = errors.Join(cmp.Or(c.end.findings(), err), c.bounded("its work and its children to end", func() {
		c.pending.Wait()
		stage.close()
	}))
	if err == nil && options.Hosts > 0 {
		c.logf("the hosts are free to go: the check needs only this one")
	}
	return errors.Join(err, c.record.Close())
}

func (c *conductor) openRecord() (err error) {
	if err := os.MkdirAll(c.options.Out, 0o755); err != nil {
		return err
	}
	dir := filepath.Join(c.options.Out, record.Dir)
	if err := os.Mkdir(dir, 0o755); errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%s already holds a run: remove it, or name another directory", c.options.Out)
	} else if err != nil {
		return err
	}
	c.record, err = record.Create(dir, "conductor")
	return err
}

func (c *conductor) conduct(ctx context.Context, stage *stage) error {
	settingUp := remote.WithLimit(ctx, setUpPatience*c.options.Patience)
	if err := c.build(settingUp, stage); err != nil {
		return err
	}
	if err := c.begin(settingUp); err != nil {
		return err
	}
	working, callOff := context.WithCancel(ctx)
	defer callOff()
	c.pingAll(working)
	ctx = remote.WithLimit(ctx, c.options.Patience)
	c.launch(working, func() error { c.exchangeLoad(working); return nil })
	c.play(working)
	if err := c.settle(ctx); err != nil {
		return err
	}
	callOff()
	run := record.Run{Scenario: *c.scenario, Zero: c.zero, End: c.clock.Now(), StartHeight: c.history.Head.Height(), Setup: c.setup, Delays: c.delays()}
	usage, err := c.meter(ctx)
	if err != nil {
		return err
	}
	const megabyte = 1 << 20
	run.Coordinator = record.Coordinator{
		CPUSeconds: usage.CPU.Seconds(), MaxRSSMB: float64(usage.PeakRSS) / megabyte,
		SentMB: float64(usage.SentBytes) / megabyte, MaxConnections: usage.Connections,
	}
	if err := c.bounded("the load to be called off", c.pending.Wait); err != nil {
		return err
	}
	if err := c.wrapUp(ctx); err != nil {
		return err
	}
	c.record.Add(run)
	return nil
}

// meter returns what the replicas have used since it was last called.
func (c *conductor) meter(ctx context.Context) (total servers.Usage, err error) {
	for _, id := range c.replicaIDs() {
		usage, err := servers.Meter.Call(ctx, c.hostOf(id), id)
		if err != nil {
			return total, err
		}
		total.Add(usage)
	}
	return total, nil
}

func (c *conductor) nextID() uint64 { return c.ids.Add(1) }

func (c *conductor) noteSaved(height uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if height > c.saved.height {
		c.saved = saved{height, c.clock.Now()}
	}
}

// logf reports progress, with the time since the set-up or the load began.
func (c *conductor) logf(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	part, since := "set-up", c.began
	if c.zero != 0 {
		part, since = "run", c.zero
	}
	fmt.Fprintf(c.options.Progress, "%-6s %6.1f s  %s\n", part, c.clock.Since(since).Seconds(), fmt.Sprintf(format, args...))
}

// each calls f on all the items at once, and returns the first error.
func each[T any](items []T, f func(T) error) error { return eachAtMost(-1, items, f) }

// eachAtMost is each, with a limit on the calls under way.
func eachAtMost[T any](limit int, items []T, f func(T) error) error {
	var group errgroup.Group
	group.SetLimit(limit)
	for _, item := range items {
		group.Go(func() error { return f(item) })
	}
	return group.Wait()
}

// byWorker calls f once for each worker that holds some of the machines.
func (c *conductor) byWorker(machines []*machine, f func(*remote.Peer, []record.MachineID) error) error {
	held := map[*remote.Peer][]record.MachineID{}
	for _, m := range machines {
		held[c.workers[m.worker]] = append(held[c.workers[m.worker]], m.id)
	}
	return each(slices.Collect(maps.Keys(held)), func(w *remote.Peer) error { return f(w, held[w]) })
}
