package cli

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/daemon"
)

func init() { register(groupSetUp, (*app).stopCommand) }

// runFlags are the flags of every command that runs a role.
type runFlags struct {
	logLevel     string
	metrics      string
	genesis      string
	coordinators []string
}

func (f *runFlags) bind(cmd *cobra.Command, role home.Role) {
	flags := cmd.Flags()
	flags.StringVar(&f.logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&f.metrics, "metrics", "", "serve /metrics, /healthz and /readyz on this `host:port` (default: \"metrics\" in config.json, if set)")
	flags.StringArrayVar(&f.coordinators, "coordinator", nil,
		"replicas to use when those in the log are gone: a `file` of cards, or ADDRESS=KEY (repeatable)")
	if role != home.Agent {
		flags.StringVar(&f.genesis, "genesis", "", "the `file` that init wrote; needed only the first time")
	}
}

// options reads a role's directory and lays the flags over its settings.
func (a *app) options(f *runFlags, dir home.Dir, config home.Config) (daemon.Options, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(f.logLevel)); err != nil {
		return daemon.Options{}, invalid("--log-level %q is not debug, info, warn or error", f.logLevel)
	}
	config.Metrics = cmp.Or(f.metrics, config.Metrics)
	if len(f.coordinators) > 0 {
		config.Coordinators = nil
	}
	for _, text := range f.coordinators {
		replicas, err := a.parseCoordinators(text)
		if err != nil {
			return daemon.Options{}, err
		}
		for _, replica := range replicas {
			if replica.Key.Weak() {
				return daemon.Options{}, invalid("--coordinator %s has a weak key, which anyone can prove or nobody can", text)
			}
			config.Coordinators = append(config.Coordinators, home.Coordinator(replica))
		}
	}
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP) // a role outlives the reader of its log, and its terminal
	log, drain := daemon.NewLog(a.errOut, level)
	return daemon.Options{Dir: dir, Config: config, Log: log.With("role", config.Role), Drain: drain}, nil
}

func (a *app) parseCoordinators(text string) ([]trust.Coordinator, error) {
	address, key, ok := strings.Cut(text, "=")
	if !ok {
		return a.readReplicas([]string{text})
	}
	replica := trust.Coordinator{Address: address}
	if err := replica.Key.UnmarshalText([]byte(key)); err != nil {
		return nil, invalid("the key in --coordinator %s: %v", text, err)
	}
	return []trust.Coordinator{replica}, checkAddress("--coordinator", address)
}

// ledgerOptions is options for a replica or signer, whose directory it pins to
// the genesis if one is given.
func (a *app) ledgerOptions(f *runFlags, role home.Role) (daemon.Options, error) {
	dir := a.dir(role)
	config, err := dir.ConfigOf(role)
	if err != nil {
		return daemon.Options{}, err
	}
	options, err := a.options(f, dir, config)
	if err == nil {
		_, err = pinGenesis(dir, f.genesis)
	}
	return options, err
}

func pinGenesis(dir home.Dir, path string) (trust.Checkpoint, error) {
	if path != "" {
		genesis, err := home.ReadGenesis(path)
		if err == nil {
			err = dir.AsOwner(func() error { return dir.Pin(genesis) })
		}
		if err != nil {
			return genesis, invalid("%v", err)
		}
	}
	genesis, err := dir.Genesis()
	if errors.Is(err, home.ErrNoGenesis) {
		err = invalid("%v", err).WithHint("pass --genesis with the file that `meshlock init` wrote")
	}
	return genesis, err
}

func (a *app) stopCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "stop",
		Short: "Stop the replica, signer or agent that runs in a directory",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			dir := a.dir(home.Agent, home.Signer, home.Replica)
			pid, err := a.askToStop(dir)
			if err != nil {
				return err
			}
			if err := a.awaitStop(dir, pid); err != nil {
				return err
			}
			return a.print(control.None{}, func() { a.say("Stopped.") })
		}),
	}
}

// askToStop returns the process that it asked.
func (a *app) askToStop(dir home.Dir) (pid int, err error) {
	pid = pidIn(a.ctx, dir)
	_, err = call(a, control.Dial(string(dir)), control.StopRoute, control.None{})
	return pid, err
}

// pidIn returns 0 unless a process in the directory answers promptly.
func pidIn(ctx context.Context, dir home.Dir) int {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	status, _ := control.Dial(string(dir)).Status(ctx)
	return status.PID
}

// awaitStop waits for the directory's lock, which may pass straight to another process.
func (a *app) awaitStop(dir home.Dir, pid int) error {
	return a.poll("the process to end", func() (bool, error) {
		unlock, err := dir.Lock()
		if errors.Is(err, home.ErrInUse) {
			if next := pidIn(a.ctx, dir); pid != 0 && next != 0 && next != pid {
				return true, control.Errorf(control.Unavailable, "process %d has ended, but process %d now runs in %s", pid, next, dir).
					WithHint("run `meshlock stop` again, or stop the service that starts it")
			}
			return false, nil
		} else if err == nil {
			unlock()
		}
		return true, err
	})
}
