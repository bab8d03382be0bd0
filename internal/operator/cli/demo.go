package cli

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/demo"
	"meshlock/internal/operator/localnet"
	"meshlock/internal/operator/terminal"
)

// demoLimit is many times what the demo takes, so that only a hang reaches it.
const demoLimit = 2 * time.Minute

func init() { register(groupSetUp, (*app).demoCommand) }

func (a *app) demoCommand() *cobra.Command {
	var keep, stop bool
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "See it work: a whole network on this machine, in a few seconds",
		Long: `Start 3 replicas, 12 signers and 3 machines as separate processes on loopback.
Join the machines, pass traffic over WireGuard, turn an intruder away, rotate a
key, revoke a machine in mid-transfer, and print how long enforcement took.
It needs no root, and fails if any step does.`,
		Example: "  meshlock demo\n  meshlock demo --keep --dir /tmp/mesh\n  meshlock demo --stop --dir /tmp/mesh",
		Args:    cobra.NoArgs,
		RunE: a.run(func([]string) error {
			if (keep || stop) && a.dirFlag == "" {
				return invalid("--keep and --stop need --dir")
			}
			if stop {
				return a.stopDemo()
			}
			return a.runDemo(keep)
		}),
	}
	cmd.Flags().BoolVar(&keep, "keep", false, "leave the network running in --dir, and print commands to try on it")
	cmd.Flags().BoolVar(&stop, "stop", false, "stop a network that was kept in --dir")
	cmd.MarkFlagsMutuallyExclusive("keep", "stop")
	return cmd
}

func (a *app) runDemo(keep bool) error {
	dir, err := a.demoDir()
	if err != nil {
		return err
	}
	binary, err := os.Executable()
	if err == nil && keep {
		binary, err = copyProgram(binary, dir) // `go run` deletes the original
	}
	if err != nil {
		return err
	}
	began := time.Now()
	say := func(format string, args ...any) {
		if !a.json {
			a.say("%5.2fs  "+format, append([]any{time.Since(began).Seconds()}, args...)...)
		}
	}
	ctx, cancel := context.WithTimeout(a.ctx, demoLimit)
	defer cancel()
	result, err := demo.Run(ctx, demo.Config{Binary: binary, Dir: dir, Keep: keep, Say: say})
	if a.dirFlag == "" && (err == nil || a.ctx.Err() != nil) {
		os.RemoveAll(dir)
	} else if err != nil {
		err = control.Errorf(control.Failed, "the demo failed: %v", err).WithHint("each process's log is in %s", dir)
	}
	if err != nil {
		return err
	}
	if !keep {
		return a.print(result, func() {})
	}
	if result.Dashboard, err = startDashboard(binary, dir); err != nil {
		return err
	}
	return a.print(result, func() { a.suggest(binary, dir, result.Dashboard) })
}

// demoDir returns an empty directory.
func (a *app) demoDir() (string, error) {
	if a.dirFlag == "" {
		return os.MkdirTemp("", "meshlock-demo-")
	}
	if entries, err := os.ReadDir(a.dirFlag); len(entries) > 0 {
		return "", invalid("%s is not empty", a.dirFlag).WithHint("choose a new directory; `meshlock demo --stop --dir %s` stops a demo that was kept there", a.dirFlag)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if err := os.MkdirAll(a.dirFlag, 0o700); err != nil {
		return "", err
	}
	return filepath.Abs(a.dirFlag)
}

func copyProgram(from, dir string) (string, error) {
	program, err := os.ReadFile(from)
	if err != nil {
		return "", err
	}
	to := filepath.Join(dir, "meshlock")
	return to, os.WriteFile(to, program, 0o700)
}

func (a *app) suggest(binary, dir, dashboard string) {
	a.say(`
The network is still running. Its dashboard is at %[3]s
Try:

  cd %[1]q
  ./%[2]s status --dir signer1
  ./%[2]s log --dir signer1
  ./%[2]s why till server --dir signer1
  ./%[2]s why laptop server --dir signer1
  ./%[2]s ping server --dir till
  ./%[2]s token --dir signer1 | ./%[2]s join --dir mine --name mine --userspace --listen 127.0.0.1:0
  ./%[2]s revoke till --wait --dir signer1

To stop it:

  ./%[2]s demo --stop --dir .`, dir, filepath.Base(binary), dashboard)
}

func (a *app) stopDemo() error {
	dirs, err := localnet.Dirs(a.dirFlag)
	if err != nil {
		return err
	}
	stopped, pids := []string{}, make([]int, len(dirs))
	for i, dir := range dirs {
		if pids[i], err = a.askToStop(dir); err == nil {
			stopped = append(stopped, string(dir))
		}
	}
	for i, dir := range dirs {
		if err := a.awaitStop(dir, pids[i]); err != nil {
			return err
		}
	}
	return a.print(stopped, func() {
		a.say("Stopped %s. Their files are kept.", terminal.Count(len(stopped), "node"))
	})
}
