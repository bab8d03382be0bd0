package cli

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/audit"
	"meshlock/internal/operator/control"
)

func init() { register(groupAnswers, (*app).forkCommand) }

func (a *app) forkCommand() *cobra.Command {
	return a.family(&cobra.Command{Use: "fork", Short: "Export the evidence behind a fork alarm, and check it offline"},
		(*app).forkExport, (*app).forkCheck)
}

func (a *app) forkExport() *cobra.Command {
	return &cobra.Command{
		Use:     "export",
		Short:   "Print the evidence of the fork that this node has seen",
		Example: "  meshlock fork export > fork.pem",
		Args:    cobra.NoArgs,
		RunE: a.run(func([]string) error {
			text, err := call(a, a.client(home.Signer, home.Replica, home.Agent), control.ForkRoute, control.None{})
			if err != nil {
				return err
			}
			return a.print(map[string]string{"evidence": string(text)}, func() { _, _ = a.out.Write(text) }) // Main reports a failed write
		}),
	}
}

func (a *app) forkCheck() *cobra.Command {
	var networkText string
	cmd := &cobra.Command{
		Use:   "check FILE --network HASH",
		Short: "Verify exported evidence offline, and name the signers behind both blocks",
		Args:  cobra.ExactArgs(1),
		RunE: a.run(func(args []string) error {
			network, err := parseNetwork(networkText)
			if err != nil {
				return err
			}
			text, err := a.readFile(args[0])
			if err != nil {
				return err
			}
			report, err := audit.VerifyFork(text, network)
			if errors.Is(err, audit.ErrUnreadable) {
				return invalid("%s proves no fork: %v", args[0], err)
			} else if err != nil {
				return control.Errorf(control.Refused, "%s proves no fork: %v", args[0], err)
			}
			return a.print(report, func() { a.printFork(report) })
		}),
	}
	cmd.Flags().StringVar(&networkText, "network", "", "the genesis `hash`")
	return cmd
}

func (a *app) printFork(report *audit.ForkReport) {
	a.say("The evidence verifies: two rival blocks were sealed.")
	table := a.table("HEIGHT", "ROUND", "HEAD", "SEALED BY")
	for _, branch := range report.Branches {
		table.Row(branch.Height, branch.Round, short(branch.Head), strings.Join(branch.Signers, ", "))
	}
	table.Flush()
	if both := strings.Join(report.Both, ", "); report.SameRound {
		a.say("These signed both in one round, so each has lied or lost its votes: %s.", both)
	} else {
		a.say("These signed both, but not in one round, so some may have been misled by the rest: %s.", both)
	}
}
