package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/lab"
	"meshlock/internal/lab/check"
	"meshlock/internal/lab/gauge"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/servers"
)

func runCommand() *cobra.Command {
	options := lab.Options{Progress: os.Stderr}
	var late string
	var gibibytes uint16
	command := &cobra.Command{
		Use:     "run SCENARIO.json --out DIR",
		Short:   "Run a scenario and check it",
		Example: "  meshlab run scenarios/smoke.json --out /tmp/smoke\n  meshlab run scenarios/steady.json --out steady --hosts 104 --listen :1900",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			options.HeapCap = int(gibibytes) << 30
			return run(command, args[0], late, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Out, "out", "", "write the record, the report and the logs to `DIR`")
	flags.StringVar(&options.Disk, "disk", "", "give machines real or memory disks (default: as the scenario says, else memory above 5,000 on a host)")
	flags.Uint16Var(&gibibytes, "memory", 0, "keep the machines' heaps on each host to `N` GiB in all (default: 62% of its memory)")
	flags.BoolVar(&options.Direct, "direct", false, "switch relaying off, so that every machine follows a replica")
	flags.BoolVar(&options.Profile, "profile", false, "write each worker's CPU and heap profiles to DIR/profiles")
	flags.BoolVar(&options.Gauges, "gauges", false, "sample each process's memory, open files and goroutines into DIR/gauges, and fail if one grows")
	flags.BoolVar(&options.Verbose, "verbose", false, "keep all that the machines log, and not only their warnings")
	flags.StringVar(&options.Cache, "cache", "", "keep generated histories in `DIR` (default: the user's cache directory)")
	flags.StringVar(&options.Meshlock, "meshlock", "", "run this `PROGRAM` as the replicas and signers (default: the meshlock beside meshlab)")
	flags.DurationVar(&options.Patience, "patience", 2*time.Minute, "profile a worker or a host that does not answer for this long, and fail the run")
	flags.IntVar(&options.Hosts, "hosts", 0, "run on the `N` hosts that dial --listen, and not on this one")
	flags.StringVar(&options.Listen, "listen", "", "wait for the hosts at `HOST:PORT`")
	flags.StringVar(&late, "late-hosts", "", "also run on the hosts of machines in `FILE` (an address and its cores on each line), which may start once the servers are ready")
	command.MarkFlagsRequiredTogether("hosts", "listen")
	command.MarkFlagsMutuallyExclusive("hosts", "gauges")
	command.MarkFlagsMutuallyExclusive("memory", "gauges")
	_ = command.MarkFlagRequired("out")
	return command
}

func run(command *cobra.Command, path, late string, options lab.Options) (err error) {
	switch {
	case options.Disk != "" && options.Disk != scenario.RealDisk && options.Disk != scenario.MemoryDisk:
		return fmt.Errorf("--disk is %q: want %s or %s", options.Disk, scenario.RealDisk, scenario.MemoryDisk)
	case options.Patience < lab.LeastPatience:
		return fmt.Errorf("--patience must be at least %v", lab.LeastPatience)
	case options.Hosts < 1 && options.Listen != "":
		return errors.New("--hosts must be at least 1")
	case options.Hosts < 1 && late != "":
		return errors.New("--late-hosts needs --hosts and --listen, for the servers")
	case late != "":
		if options.Late, err = lab.ReadLateHosts(late); err != nil {
			return err
		}
	}
	s, err := scenario.Read(path)
	if err != nil {
		return err
	}
	if options.Out, err = filepath.Abs(options.Out); err != nil {
		return err
	}
	programs, err := findPrograms(command.Context(), options.Hosts == 0 && options.Meshlock == "")
	if err != nil {
		return err
	}
	defer programs.remove()
	options.Meshlock, options.Meshlab = cmp.Or(options.Meshlock, programs.meshlock), programs.meshlab
	if options.HeapCap > 0 {
		debug.SetMemoryLimit(int64(options.HeapCap)) // for the check, which starts once the workers have gone
	}
	if err := lab.Run(command.Context(), s, options); err != nil {
		return err
	}
	return judge(options.Out)
}

func checkCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check DIR",
		Short: "Check a run again, from its record alone",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, args []string) error { return judge(args[0]) },
	}
}

func judge(dir string) error {
	report, err := check.Run(dir)
	if err != nil {
		return err
	}
	if err := errors.Join(report.Write(dir), report.Summarize(os.Stdout)); err != nil {
		return err
	}
	flat, err := judgeGauges(dir)
	if err == nil && (!report.Passed || !flat) {
		return errBroken
	}
	return err
}

// judgeGauges passes a run that sampled none.
func judgeGauges(dir string) (flat bool, err error) {
	trends, err := gauge.Read(filepath.Join(dir, servers.GaugesFolder))
	if errors.Is(err, os.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	return gauge.Summarize(os.Stdout, trends)
}
