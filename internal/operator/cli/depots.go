package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/terminal"
)

func init() { register(groupMachines, (*app).depotCommand) }

// depotClosure is the result of `depot close`.
type depotClosure struct {
	Depots []string `json:"depots"`
	// Closure is the receipt of the update that ended the depots' tokens.
	Closure *control.Receipt `json:"closure,omitempty"`
	revocation
	// Later are the machines that joined after the closure, which stay.
	Later []control.Machine `json:"joined_later,omitempty"`
}

func (a *app) depotCommand() *cobra.Command {
	return a.family(&cobra.Command{Use: "depot", Short: "Close a depot (on a signer)"}, (*app).depotClose)
}

func (a *app) depotClose() *cobra.Command {
	var wait bool
	var motive control.Motive
	cmd := &cobra.Command{
		Use:   "close DEPOT...",
		Short: "End a depot's tokens, and then revoke its machines",
		Long: `Withdraw a depot's tokens, and then revoke its machines. Run it on a signer.

The command first withdraws the tokens that any signer has issued for the depot,
which needs a quorum of signers. It then revokes the depot's machines. If there are
more of them than this signer's budget allows, it makes proposals and exits with
code 7. If the command is interrupted, run it again.

Permits, tokens that name no depot, and tokens that you issue later still work.`,
		Example: "  meshlock depot close leeds --dry-run",
		Args:    cobra.MinimumNArgs(1),
		RunE: a.run(func(depots []string) error {
			result, err := a.closeAndRevoke(depots, motive)
			if err == nil && wait && !a.dryRun && pending(result.Proposals...) == nil {
				result.Enforcement, err = a.service(a.signer()).AwaitRefusal(a.ctx, result.Machines)
			}
			if err != nil {
				return err
			}
			if err := a.print(result, func() { a.printDepotClosure(result) }); err != nil {
				return err
			}
			a.noteLiveTokens(result.LiveTokens)
			return cmp.Or(pending(result.Proposals...), incomplete(result.Enforcement))
		}),
	}
	motiveFlags(cmd, &motive)
	waitFlag(cmd, &wait)
	return a.withDryRun(cmd)
}

func (a *app) closeAndRevoke(depots []string, motive control.Motive) (depotClosure, error) {
	if err := checkDepotNames(depots); err != nil {
		return depotClosure{}, err
	}
	confirm := func(machines []control.Machine) error {
		if !a.yes {
			service.ListSome(a.note, machines)
		}
		return a.confirm("Withdraw every token for %s, and revoke %s for good?", service.DepotNames(depots), terminal.Count(len(machines), "machine"))
	}
	closed, err := a.service(a.signer()).CloseDepots(a.ctx, service.Closing{Depots: depots, Motive: motive, DryRun: a.dryRun, Confirm: confirm})
	result := depotClosure{Depots: depots, Closure: closed.Closure, revocation: revocation{Revocation: closed.Revocation}, Later: closed.Later}
	if err == nil && !a.dryRun {
		result.LiveTokens = a.tokensThatReadmit(result.Machines)
	}
	return result, err
}

func (a *app) printDepotClosure(closed depotClosure) {
	if a.dryRun {
		a.say("Would withdraw every token for %s.", service.DepotNames(closed.Depots))
	} else {
		a.say("Withdrew every token for %s at height %d.", service.DepotNames(closed.Depots), closed.Closure.Height)
	}
	if len(closed.Machines)+len(closed.AlreadyGone) == 0 {
		a.say("There is no machine in %s to revoke.", service.DepotNames(closed.Depots))
	}
	a.printRevocation(closed.revocation)
	if len(closed.Later) > 0 {
		a.say("%s joined after the closure, and will stay:", terminal.Count(len(closed.Later), "machine"))
		a.printMachines(closed.Later)
	}
	a.printEnforcement(closed.Enforcement)
}

// checkDepotNames also puts the names in their composed form.
func checkDepotNames(depots []string) error {
	for i := range depots {
		depots[i] = composed(depots[i])
		if depots[i] == "" {
			return invalid("a depot's name cannot be empty")
		} else if err := trust.CheckName(depots[i]); err != nil {
			return invalid("%q: %v", depots[i], err)
		}
	}
	return nil
}

// withdrawDepots is `token withdraw --depot`.
func (a *app) withdrawDepots(depots []string) error {
	if err := checkDepotNames(depots); err != nil {
		return err
	}
	if err := a.confirm("Withdraw every signer's tokens for %s?", service.DepotNames(depots)); err != nil {
		return err
	}
	receipt, err := a.service(a.signer()).Withdraw(a.ctx, control.Withdrawal{Depots: depots})
	if err != nil {
		return err
	}
	closed := control.Closed{Receipt: receipt, Depots: depots}
	return a.print(closed, func() { a.say("Withdrew every token for %s at height %d.", service.DepotNames(depots), receipt.Height) })
}
