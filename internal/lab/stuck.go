package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/servers"
)

// A run always ends. The load's orders are called off when the fleet has settled, and until then every
// process is pinged. Every other order has a limit. A process that misses one is examined, and fails the run.

// ErrStuck is the outcome of a run in which a worker or a host stopped answering.
var ErrStuck = errors.New("the run failed, because a process was stuck")

const (
	// StuckFolder holds what could be learnt of such processes.
	StuckFolder = "stuck"
	// LeastPatience is longer than the slowest order of a sound run, an exchange that gets no reply.
	LeastPatience = 15 * time.Second
	// setUpPatience multiplies Options.Patience during the set-up, whose orders write thousands of disks.
	setUpPatience = 5
	pingEvery     = time.Second
	// A stuck process is sampled for profileTime, and each question about it may take examineTime.
	profileTime, examineTime = 3 * time.Second, 20 * time.Second
)

// An ending stops the run, but not while a stuck process is being examined.
type ending struct {
	cancel    context.CancelCauseFunc
	examining sync.RWMutex

	mu    sync.Mutex
	stuck []error
}

func (e *ending) abort(cause error) {
	e.examining.Lock()
	defer e.examining.Unlock()
	e.cancel(cause)
}

// examine runs an examination, whose finding is the run's outcome whatever else fails meanwhile.
func (e *ending) examine(examination func() error) {
	defer e.abort(ErrStuck)
	e.examining.RLock()
	defer e.examining.RUnlock()
	finding := examination()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.stuck = append(e.stuck, finding)
}

// findings names the stuck processes, or is nil.
func (e *ending) findings() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if err := errors.Join(e.stuck...); err != nil {
		return fmt.Errorf("%w:\n%w", ErrStuck, err)
	}
	return nil
}

// watch ends the run if a process is lost or overdue.
func (c *conductor) watch(ctx context.Context, p *remote.Peer) {
	go func() { c.end.abort(fmt.Errorf("lost %w", p.Wait(ctx))) }()
	select {
	case <-ctx.Done():
	case overdue := <-p.Overdue():
		c.end.examine(func() error {
			c.logf("%v, and is being profiled", overdue)
			return errors.Join(fmt.Errorf("%w: see %s", overdue, filepath.Join(c.options.Out, StuckFolder)), c.profile(ctx, p))
		})
	}
}

// pingAll gives each process an order with a limit, again and again until ctx ends.
func (c *conductor) pingAll(ctx context.Context) {
	ctx = remote.WithLimit(ctx, c.options.Patience)
	for _, p := range slices.Concat(c.hosts, c.workers) {
		go func() {
			for remote.Sleep(ctx, pingEvery) {
				_ = p.Ping(ctx) // watch hears of a loss
			}
		}()
	}
}

// profile saves what a stuck process is doing. A worker's host adds what only it can see.
func (c *conductor) profile(ctx context.Context, p *remote.Peer) error {
	if p.Role != remote.RoleWorker {
		return c.askForProfiles(ctx, p, "host-"+p.Address.String())
	}
	host, spec := c.hosts[c.layout.Workers[p.Worker].Host], servers.WorkerSpec{Number: p.Worker}
	name := spec.Name()
	roused := saveAnswer(ctx, c, name+".status", servers.RouseWorker, host, spec)
	if err := c.askForProfiles(ctx, p, name); err != nil {
		return errors.Join(roused, err, saveAnswer(ctx, c, name+".log", servers.QuitWorker, host, spec))
	}
	return roused
}

func (c *conductor) askForProfiles(ctx context.Context, p *remote.Peer, name string) error {
	if err := saveAnswer(ctx, c, name+".goroutines", remote.ProfileGoroutines, p, remote.None{}); err != nil {
		return err
	}
	return saveAnswer(ctx, c, name+".cpu", remote.ProfileCPU, p, profileTime)
}

func saveAnswer[Args any](ctx context.Context, c *conductor, file string, order remote.Order[Args, []byte], p *remote.Peer, args Args) error {
	ctx, cancel := context.WithTimeout(remote.WithLimit(ctx, 0), examineTime)
	defer cancel()
	answer, err := order.Call(ctx, p, args)
	if err != nil {
		return fmt.Errorf("there is no %s: %w", file, err)
	}
	return c.saveStuck(file, answer)
}

func (c *conductor) saveStuck(file string, data []byte) error {
	dir := filepath.Join(c.options.Out, StuckFolder)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, file), data, 0o644)
}

// bounded runs work of the conductor's own process that no context can end, and leaves it behind if it is stuck.
func (c *conductor) bounded(what string, work func()) error {
	done := make(chan struct{})
	go func() {
		work()
		close(done)
	}()
	limit := setUpPatience * c.options.Patience
	select {
	case <-done:
		return nil
	case <-time.After(limit):
		stuck := fmt.Errorf("%w: the conductor waited %v for %s", ErrStuck, limit, what)
		return errors.Join(stuck, c.saveStuck("conductor.goroutines", remote.Goroutines()))
	}
}
