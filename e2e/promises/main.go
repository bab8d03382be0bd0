// Promises checks the shipped binary against P1 to P7 from outside. See docs/testing.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/drive"
	"meshlock/e2e/promises/record"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := runCommand()
	root.AddCommand(hostCommand(), noteCommand(), checkCommand())
	root.SilenceUsage = true
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func runCommand() *cobra.Command {
	config, networks, keep := drive.Config{}, 0, false
	cmd := &cobra.Command{
		Use:   "promises",
		Short: "Drive networks of real processes through faults, and check what their clients saw",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return runMany(cmd.Context(), config, networks, keep) },
	}
	cmd.Flags().StringVar(&config.Binary, "binary", "", "the absolute `path` of meshlock (default: build it)")
	cmd.Flags().Uint64Var(&config.Seed, "seed", rand.Uint64N(1_000_000), "the first network's seed (default: a new one)")
	cmd.Flags().DurationVar(&config.For, "for", 75*time.Second, "how long to begin new rounds of faults")
	cmd.Flags().IntVar(&config.Residents, "residents", 4, "machines that stay")
	cmd.Flags().IntVar(&config.Guests, "guests", 3, "machines at a time that come to be revoked")
	cmd.Flags().BoolVar(&config.Upgrade, "upgrade", false, "first upgrade node by node; --binary is then the script upgrading")
	cmd.Flags().BoolVar(&config.Cuts, "cuts", false, "also partition the network, in a namespace of its own; needs unshare, ip and nft")
	cmd.Flags().BoolVar(&config.Power, "power", false, "also cut the power, which loses what was not synced")
	cmd.Flags().BoolVar(&config.Clocks, "clocks", false, "also set nodes' clocks wrong; needs x86-64")
	cmd.Flags().BoolVar(&config.Rules, "rules", false, "also keep changing access rules, tags, names and depots, and look names up")
	cmd.Flags().BoolVar(&config.Fork, "fork", false, "end with a fork of the log, which must heal")
	cmd.Flags().BoolVar(&config.Ends, record.Ends, false, "also have machines end by time and by silence")
	cmd.Flags().BoolVar(&config.Tokens, record.Shared, false, "also use tokens while their issuers are away, one of them stolen")
	cmd.Flags().BoolVar(&config.Crowd, record.Crowd, false, "also rotate a machine that has enough callers to serve two keys")
	for _, flag := range []string{"rules", "fork", record.Ends, record.Shared, record.Crowd} {
		cmd.MarkFlagsMutuallyExclusive(flag, "upgrade")
	}
	cmd.Flags().IntVar(&networks, "networks", 4, "how many to run side by side; each takes about two cores")
	cmd.Flags().BoolVar(&keep, "keep", false, "also keep the directory of a network that passes")
	return cmd
}

// runMany keeps the directory of each network that fails.
func runMany(ctx context.Context, config drive.Config, networks int, keep bool) error {
	if networks < 1 || config.Residents < 2 || config.Guests < 1 {
		return errors.New("a run needs a network, two residents and a guest")
	}
	if config.Binary == "" {
		dir, err := os.MkdirTemp("", "meshlock-binary-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		config.Binary = filepath.Join(dir, "meshlock")
		if out, err := exec.CommandContext(ctx, "go", "build", "-o", config.Binary, "meshlock/cmd/meshlock").CombinedOutput(); err != nil {
			return fmt.Errorf("building meshlock: %w: %s", err, out)
		}
	}
	if config.Cuts && os.Getenv(isolated) == "" {
		return rerunIsolated(ctx, config)
	}
	fmt.Printf("seeds %d to %d\n", config.Seed, config.Seed+uint64(networks)-1)
	reports, errs := make([]check.Report, networks), make([]error, networks)
	var group sync.WaitGroup
	for i := range networks {
		config := config
		config.Seed += uint64(i)
		group.Go(func() { reports[i], errs[i] = runOne(ctx, config, keep) })
	}
	group.Wait()
	var sum check.Report
	for _, report := range reports {
		sum = sum.Add(report)
	}
	return errors.Join(sum.Print(os.Stdout), errors.Join(errs...))
}

// isolated is set in the environment of a run that has its own network namespace.
const isolated = "PROMISES_ISOLATED"

func rerunIsolated(ctx context.Context, config drive.Config) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	args := slices.Concat([]string{"--map-root-user", "--net", "sh", "-c", `ip link set lo up && exec "$@"`, "sh", self}, os.Args[1:],
		[]string{"--binary", config.Binary, "--seed", fmt.Sprint(config.Seed)})
	cmd := exec.CommandContext(ctx, "unshare", args...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), isolated+"=1"), os.Stdout, os.Stderr
	return cmd.Run()
}

func runOne(ctx context.Context, config drive.Config, keep bool) (report check.Report, err error) {
	if config.Dir, err = os.MkdirTemp("", "promises-"); err != nil {
		return nil, err
	}
	failure := drive.Run(ctx, config)
	report, err = judge(0, filepath.Join(config.Dir, drive.RecordFile))
	if err = errors.Join(failure, err); err != nil {
		return report, fmt.Errorf("seed %d, kept in %s:\n%w", config.Seed, config.Dir, err)
	}
	if keep {
		fmt.Printf("seed %d is kept in %s\n", config.Seed, config.Dir)
		return report, nil
	}
	return report, os.RemoveAll(config.Dir)
}

func judge(skew time.Duration, paths ...string) (check.Report, error) {
	events, err := record.Read(paths...)
	if err != nil {
		return nil, err
	}
	report, err := check.Run(events, skew)
	return report, errors.Join(err, report.Err())
}

func checkCommand() *cobra.Command {
	var skew time.Duration
	cmd := &cobra.Command{
		Use:   "check RECORD...",
		Short: "Merge records and check them",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			report, err := judge(skew, paths...)
			return errors.Join(report.Print(os.Stdout), err)
		},
	}
	cmd.Flags().DurationVar(&skew, "skew", 0, "how far the hosts' clocks may differ")
	return cmd
}

func hostCommand() *cobra.Command {
	var config drive.HostConfig
	cmd := &cobra.Command{
		Use:   "host ROLE NAME RECORD",
		Short: "Run and record one replica, signer or resident of a network on separate hosts",
		Long:  "SIGUSR1 ends the load. SIGTERM records the node's log and ends the run. After a crash, run the same command again.",
		Args:  cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			load, stop := signal.NotifyContext(cmd.Context(), syscall.SIGUSR1)
			defer stop()
			config.Role, config.Name, config.Record = args[0], args[1], args[2]
			return drive.Host(cmd.Context(), load, config)
		},
	}
	cmd.Flags().StringVar(&config.Binary, "binary", "meshlock", "the absolute `path` of meshlock")
	cmd.Flags().StringVar(&config.Dir, "dir", "", "the absolute `directory` that holds the node's, which is called NAME")
	cmd.Flags().IntVar(&config.Number, "number", 0, "a signer's own number, from 0 to 7")
	cmd.Flags().TextVar(&config.IP, "ip", netip.Addr{}, "a resident's `address`")
	cmd.Flags().StringVar(&config.TokenFile, "token-file", "", "a join token with many uses, for a resident and its guests")
	cmd.Flags().StringSliceVar(&config.Residents, "residents", nil, "the `names` of all residents")
	return cmd
}

func noteCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "note NAME RECORD cut|full|up",
		Short: "Record that a resident is cut off from other machines, has a full disk, or is well again",
		Args:  cobra.ExactArgs(3),
		RunE: func(_ *cobra.Command, args []string) error {
			e := record.Event{Kind: record.Down, Node: args[0], Role: record.Resident, Op: args[2]}
			if e.Op == string(record.Up) {
				e.Kind, e.Op = record.Up, ""
			} else if e.Op != record.Cut && e.Op != record.Full {
				return fmt.Errorf("%q is not cut, full or up", e.Op)
			}
			out, err := record.Append(args[1])
			if err != nil {
				return err
			}
			out.Add(e)
			return out.Close()
		},
	}
}
