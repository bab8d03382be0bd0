package servers

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"meshlock/internal/lab/child"
	"meshlock/internal/lab/layout"
	"meshlock/internal/lab/liar"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/remote"
)

// Config describes a host.
type Config struct {
	Conductor string
	Role      remote.Role
	Address   netip.Addr
	// Dir holds the host's logs, record and disks.
	Dir string
	// Meshlock and Meshlab are the programs to run. A host of machines needs no Meshlock.
	Meshlock, Meshlab string
	// Gauges samples each process's memory, open files and goroutines into GaugesFolder.
	Gauges bool
}

// Run serves one run of the conductor, and leaves no process and no disk behind.
func Run(ctx context.Context, config Config) error {
	data := filepath.Join(config.Dir, DataFolder)
	if err := os.MkdirAll(filepath.Join(config.Dir, LogsFolder), 0o755); err != nil {
		return err
	}
	if err := os.Mkdir(data, 0o700); err != nil {
		return fmt.Errorf("%s is in use, or was left by a run that was killed: %w", config.Dir, err)
	}
	hello := remote.Hello{Role: config.Role, Address: config.Address, Cores: runtime.NumCPU(), Files: netem.MostFiles()}
	if !config.Address.IsLoopback() || config.Role != remote.RoleAll { // a run on one host has a lane instead
		hello.Taken = layout.TakenPorts(config.Address)
	}
	h := &Host{
		config: config, session: remote.NewSession(ctx, hello, config.Dir),
		servers: map[ID]*server{}, workers: map[WorkerSpec]*workerProcess{}, liars: map[int]*liar.Liar{},
	}
	err := h.session.Serve(config.Conductor, "Host", h)
	h.children.Wait()
	return errors.Join(err, os.RemoveAll(data))
}

// Host answers the orders of this package.
type Host struct {
	config   Config
	session  *remote.Session
	children sync.WaitGroup

	mu      sync.Mutex
	servers map[ID]*server
	workers map[WorkerSpec]*workerProcess
	liars   map[int]*liar.Liar // by event
}

// spawn starts a child that ends with the session. If it ends by itself, the run fails.
func (h *Host) spawn(name string, spec child.Spec, expected func(*child.Process) bool) (*child.Process, error) {
	ctx := h.session.Context()
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	spec.Log = h.logOf(name)
	process, err := h.start(name, spec)
	if err != nil {
		return nil, err
	}
	h.children.Go(func() {
		select {
		case <-ctx.Done():
			process.Kill()
		case <-process.Ended():
			if !expected(process) {
				h.session.Fail(fmt.Errorf("%s ended by itself (%s): see %s", name, process.Outcome(), spec.Log))
			}
		}
	})
	return process, nil
}

func (h *Host) logOf(name string) string { return filepath.Join(h.config.Dir, LogsFolder, name+".log") }

// Install answers the order of that name.
func (h *Host) Install(spec Spec, _ *remote.None) error {
	if err := install(h, spec); err != nil {
		return fmt.Errorf("set up %s: %w", spec.ID, err)
	}
	return nil
}

func (h *Host) with(id ID, f func(*server) error) error {
	h.mu.Lock()
	s := h.servers[id]
	h.mu.Unlock()
	if s == nil {
		return fmt.Errorf("%s is not on this host", id)
	}
	return f(s)
}

// Strike answers the order of that name.
func (h *Host) Strike(fault Fault, _ *remote.None) error {
	return h.with(fault.Server, func(s *server) error { return s.strike(fault) })
}

// Spare answers the order of that name.
func (h *Host) Spare(fault Fault, _ *remote.None) error {
	return h.with(fault.Server, func(s *server) error { return s.spare(fault) })
}

// Snapshot answers the order of that name.
func (h *Host) Snapshot(fault Fault, _ *remote.None) error {
	return h.with(fault.Server, func(s *server) error { return s.snapshot(fault.Event) })
}

// Ask answers the order of that name.
func (h *Host) Ask(q Question, answer *Answer) error {
	call := relays[q.Route]
	if call == nil {
		return fmt.Errorf("the lab makes no call to %q", q.Route)
	}
	return h.with(q.Server, func(s *server) error {
		ctx, cancel := context.WithTimeout(h.session.Context(), q.Timeout)
		defer cancel()
		var err error
		if answer.Reply, err = call(ctx, s.control, q.Request); errors.As(err, &answer.Error) {
			return nil
		}
		return err
	})
}

// Meter answers the order of that name.
func (h *Host) Meter(id ID, usage *Usage) error {
	return h.with(id, func(s *server) error {
		*usage = s.takeUsage()
		return nil
	})
}
