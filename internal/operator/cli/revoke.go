package cli

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/terminal"
)

func init() { register(groupMachines, (*app).revokeCommand) }

// revocation is the result of `revoke`.
type revocation struct {
	control.Revocation
	// LiveTokens are those with which the machines could join again. Revoking ends no token.
	LiveTokens control.SomeTokens `json:"live_tokens,omitzero"`
	// Effect is set if the revocation is enforced, but is not sealed or not saved.
	Effect control.Effect `json:"effect,omitempty"`
}

func (a *app) revokeCommand() *cobra.Command {
	var file machineFile
	var wait bool
	var idle duration
	var depot string
	var motive control.Motive
	cmd := &cobra.Command{
		Use:   "revoke MACHINE... | --csv FILE | --idle TIME",
		Short: "Cut machines off for good (on a signer)",
		Long: `Shut machines out of the mesh permanently. Run it on a signer. A revocation takes
effect at once and cannot be undone, so a machine that you revoke by mistake must
join again.

Give each machine's name, mesh address or key. Scripts should give identities.
With --yes, the command refuses a name or address that a revoked machine had before,
so that a repeated command cannot revoke that machine's replacement.

One signer can revoke as many machines as its budget allows, even while all the
other servers are down. Beyond the budget, the command makes proposals for other
signers to approve, and exits with code 7.

With --idle, the command polls the fleet and selects the machines that have not been
seen for that long. It always makes proposals for those, and uses no budget.

Revoking a machine does not withdraw any token. The command lists the tokens with
which the machines could join again.

` + machinesCSVHelp + `
It skips machines that have already gone, so an interrupted run is safe to repeat.`,
		Example: "  meshlock revoke laptop-17 --reason INC-42 --actor jsmith\n  meshlock revoke --csv lost-tills.csv --dry-run",
	}
	cmd.RunE = a.run(func(args []string) error {
		if err := refuseEmpty(cmd, "depot"); err != nil {
			return err
		}
		order := service.Order{Motive: motive, DryRun: a.dryRun, Wait: wait}
		if !a.yes {
			order.Confirm = a.confirmRevocation
		}
		switch {
		case idle != 0 && (len(args) > 0 || file.given()):
			return invalid("--idle chooses the machines itself, so give no others")
		case idle != 0:
			return a.reportRevocation(a.revokeIdle(depot, time.Duration(idle), order))
		case depot != "":
			return invalid("--depot goes with --idle").WithHint("`meshlock depot close` revokes a whole depot")
		}
		chosen, err := a.readSelection(args, file)
		if err != nil {
			return err
		}
		order.Machines = chosen
		return a.reportRevocation(a.revoke(args, order))
	})
	cmd.Flags().Var(&idle, "idle", "select the machines that this signer has not seen for this long, such as 30d")
	cmd.Flags().StringVar(&depot, "depot", "", "with --idle, select only machines in this depot")
	file.bind(cmd, "csv", "read the machines from this `file`")
	motiveFlags(cmd, &motive)
	waitFlag(cmd, &wait)
	return a.withDryRun(cmd)
}

// reportRevocation prints a revocation's result unless it failed. If machines enforce one that no quorum has sealed
// or saved, it says which. The command still fails then, because only the log makes a revocation final.
func (a *app) reportRevocation(done control.Revocation, err error) error {
	result := revocation{Revocation: done}
	if err != nil && done.Enforcement != nil {
		result.Effect = control.AsError(err).Effect
		return cmp.Or(a.print(result, func() { a.printEnforcement(result.Enforcement) }), err)
	} else if err != nil {
		return err
	}
	result.LiveTokens = a.tokensThatReadmit(slices.Concat(result.Machines, result.AlreadyGone))
	if err := a.print(result, func() {
		a.printRevocation(result)
		a.printEnforcement(result.Enforcement)
	}); err != nil {
		return err
	}
	a.noteLiveTokens(result.LiveTokens)
	return cmp.Or(pending(result.Proposals...), incomplete(result.Enforcement))
}

// revoke leaves the whole workflow to the signer if it needs no person, no file and no wait, so that one call precedes the denial.
func (a *app) revoke(names []string, order service.Order) (control.Revocation, error) {
	client := a.signer()
	if a.yes && !a.dryRun && !order.Wait && len(names) > 0 {
		request := control.RevokeRequest{Machines: names, Motive: order.Motive, Timeout: a.timeout}
		result, err := control.RevokeWorkflow.Run(a.ctx, client, request, a.timeout, a.showProgress)
		if !control.IsOtherRelease(err) { // a signer that is yet to be restarted after an upgrade still takes the steps one by one
			return result, err
		}
	}
	return a.service(client).Revoke(a.ctx, order)
}

func (a *app) confirmRevocation(machines []control.Machine) error {
	service.ListSome(a.note, machines)
	return a.confirm("Revoke %s for good?", terminal.Count(len(machines), "machine"))
}

func (a *app) printRevocation(r revocation) {
	count := terminal.Count(len(r.Machines), "machine")
	if len(r.Machines) == 1 {
		count = r.Machines[0].Name
	}
	if len(r.AlreadyGone) == 1 {
		a.say("%s has already gone: %s.", r.AlreadyGone[0].Name, r.AlreadyGone[0].Reason)
	} else if len(r.AlreadyGone) > 1 {
		a.say("%d machines have already gone.", len(r.AlreadyGone))
	}
	switch {
	case len(r.Machines) == 0:
	case a.dryRun:
		a.say("Would revoke %s:", terminal.Count(len(r.Machines), "machine"))
		a.printMachines(r.Machines)
	case r.Receipt != nil:
		a.say("Revoked %s at height %d.", count, r.Receipt.Height)
	default:
		a.say("Revoking %s is beyond what this signer may do alone.", count)
		for _, proposed := range r.Proposals {
			a.printOutcome(proposed)
		}
		if len(r.OtherSigners) > 0 {
			a.say("These signers have the budget to do it alone, at once: %s.", strings.Join(r.OtherSigners, ", "))
		}
	}
}
