// Meshlab builds a meshlock fleet, loads it, injects faults, records what
// happened and checks the record against the promises.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"meshlock/internal/lab"
)

// errBroken ends a run or a check whose summary has already said what is wrong.
var errBroken = errors.New("the run did not pass")

// The exit codes, besides 0.
const (
	exitBroken = 1
	exitError  = 2
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{
		Use:   "meshlab",
		Short: "Run a meshlock fleet through a scenario, and check its promises",
		Long: "Meshlab builds a fleet, loads it, injects a scenario's faults, records what happened and checks the record.\n" +
			"It exits with 0 if every promise held, 1 if one did not or a process was stuck, and 2 if it could not run.",
		SilenceUsage: true, SilenceErrors: true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddCommand(runCommand(), randomCommand(), checkCommand(), hostCommand(), workerCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "meshlab:", err)
		if errors.Is(err, errBroken) || errors.Is(err, lab.ErrStuck) {
			os.Exit(exitBroken)
		}
		os.Exit(exitError)
	}
}
