package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/terminal"
)

func init() { register(groupMachines, (*app).revokeCommand) }

// revocation is the result of `revoke`.
type revocation struct {
	control.Revocation
	// LiveTokens are those with which the machines could join again. Revoking ends no token.
	LiveTokens  control.SomeTokens   `json:"live_tokens,omitzero"`
	Enforcement *control.Enforcement `json:"enforcement,omitempty"`
	// Effect is set if the revocation is enforced, but is not sealed or not saved.
	Effect control.Effect `json:"effect,omitempty"`
}

func (a *app) revokeCommand() *cobra.Command {
	var file machineFile
	var wait bool
	var motive control.Motive
	cmd := &cobra.Command{
		Use:   "revoke MACHINE... | --csv FILE",
		Short: "Cut machines off for good (on a signer)",
		Long: `Cut machines off for good. Run it on a signer. A machine is given by its name,
mesh address or key. With --yes, a name or address that an earlier revoked machine
had is refused, so that a late repeat spares the replacement. Scripts should give
identities.

It takes effect at once and cannot be undone: a machine that was revoked by
mistake joins again.

One signer may revoke a few machines alone, and that works even with the
coordinator and the other signers down. Beyond its budget the command makes
proposals for other signers to approve, and exits with code 7.

It ends no token. It lists the tokens with which the machines could join again,
and "meshlock depot close" ends a depot's tokens and machines together.

` + machinesCSVHelp + ` Machines that have
already gone are passed over, so an interrupted run is safe to repeat.`,
		Example: "  meshlock revoke laptop-17 --reason INC-42 --actor jsmith\n  meshlock revoke --csv lost-tills.csv --dry-run",
		RunE: a.run(func(args []string) error {
			chosen, err := a.readSelection(args, file)
			if err != nil {
				return classified(err).WithEffect(control.EffectNone)
			}
			done, err := a.revoke(args, chosen, motive)
			if wait && isInForce(err) {
				return a.awaitUnsaved(chosen, control.AsError(err))
			}
			result := revocation{Revocation: done}
			if err == nil && wait && !a.dryRun && (result.Receipt != nil || len(result.Machines) == 0) {
				result.Enforcement, err = a.awaitSealed(result.Machines)
			}
			if err != nil {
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
			a.noteHeldMotive(motive)
			return cmp.Or(pending(result.Proposals...), incomplete(result.Enforcement))
		}),
	}
	file.bind(cmd, "csv", "read the machines from this `file`")
	motiveFlags(cmd, &motive)
	waitFlag(cmd, &wait)
	return a.withDryRun(cmd)
}

// revoke leaves the whole workflow to the signer if it needs no person and no file, so that one call precedes the denial.
func (a *app) revoke(names []string, chosen *selection.Selection, motive control.Motive) (control.Revocation, error) {
	client := a.signer()
	if a.yes && !a.dryRun && len(names) > 0 {
		request := control.RevokeRequest{Machines: names, Motive: motive, Timeout: a.timeout}
		return control.RevokeWorkflow.Run(a.ctx, client, request, a.timeout, a.showProgress)
	}
	order := service.Order{Machines: chosen, Motive: motive, DryRun: a.dryRun}
	if !a.yes {
		order.Confirm = a.confirmRevocation
	}
	return a.service(client).Revoke(a.ctx, order)
}

// awaitSealed is --wait for a revocation that the log has. The confirmation makes sure that the head which the machines are held to has it too.
func (a *app) awaitSealed(machines []control.Machine) (*control.Enforcement, error) {
	if err := a.catchUp(); err != nil {
		return nil, fmt.Errorf("the revocation is sealed and saved, but the machines were not asked: %w", err)
	}
	return a.service(a.signer()).AwaitRefusal(a.ctx, machines)
}

// noteHeldMotive says if the log cannot take a reason yet.
func (a *app) noteHeldMotive(motive control.Motive) {
	if motive == (control.Motive{}) || a.dryRun {
		return
	}
	if status, err := a.runningStatus(a.signer()); err == nil && status.Signer != nil && status.Signer.Unswitched != "" {
		a.note("This signer keeps the reason and the actor, and logs them once the network has switched to version 3 of the rules.")
	}
}

// isInForce reports whether machines enforce a revocation that has failed.
func isInForce(err error) bool {
	return err != nil && slices.Contains([]control.Effect{control.EffectSpreading, control.EffectSealed}, control.AsError(err).Effect)
}

// awaitUnsaved is --wait for a revocation that no quorum has sealed or saved. The command
// still fails, because only the log makes a revocation final, but it says which machines enforce it.
func (a *app) awaitUnsaved(chosen *selection.Selection, unsaved *control.Error) error {
	result := revocation{Effect: unsaved.Effect}
	var err error
	signer := a.service(a.signer())
	result.Machines, err = signer.Find(a.ctx, chosen)
	if err == nil {
		result.Enforcement, err = signer.AwaitRefusal(a.ctx, result.Machines)
	}
	if err != nil {
		a.note("The machines could not be asked whether they enforce it: %v.", err)
		return unsaved
	}
	return cmp.Or(a.print(result, func() { a.printEnforcement(result.Enforcement) }), error(unsaved))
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
