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

// This file is what `revoke`, `suspend`, `resume` and `reinstate` share.

// revocation is the result of each of them.
type revocation struct {
	control.Revocation
	// LiveTokens are those with which the machines could join again. Revoking ends no token.
	LiveTokens  control.SomeTokens   `json:"live_tokens,omitzero"`
	Enforcement *control.Enforcement `json:"enforcement,omitempty"`
	// Effect is set if the act is enforced, but is not sealed or not saved.
	Effect control.Effect `json:"effect,omitempty"`
}

// actFlags are those of a command for an act.
type actFlags struct {
	service.Picking
	file   machineFile
	motive control.Motive
	wait   bool
}

// actCommand completes the command for an act.
func (a *app) actCommand(act control.Act, cmd *cobra.Command) *cobra.Command {
	f := &actFlags{Picking: service.Picking{Act: act}}
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if cmd.Flags().Changed("since") && f.Since == 0 {
			return invalid("--since takes the height of the first revocation to undo, which `meshlock log` shows")
		}
		return refuseEmpty(cmd, "owner")
	}
	cmd.RunE = a.run(func(args []string) error { return a.act(f, args) })
	f.file.bind(cmd, "csv", "read the machines from this `file`")
	motiveFlags(cmd, &f.motive)
	if act != control.Revoke { // `depot close` revokes a depot, and ends its tokens first
		cmd.Flags().StringArrayVar(&f.Depots, "depot", nil, "take the machines of this `depot` (repeatable)")
	}
	cmd.Flags().StringVar(&f.Owner, "owner", "", "take the machines whose tokens named this `owner`")
	if act == control.Reinstate {
		cmd.Flags().Uint64Var(&f.Since, "since", 0, "take the machines that were revoked at this `height` or later")
	} else {
		a.partialWaitFlags(cmd, &f.wait)
	}
	return a.withDryRun(cmd)
}

func (a *app) act(f *actFlags, args []string) error {
	chosen, err := a.selectFor(f, args)
	if err != nil {
		return classified(err).WithEffect(control.EffectNone)
	}
	done, err := a.carry(args, service.Order{Act: f.Act, Machines: chosen, Motive: f.motive, DryRun: a.dryRun})
	if f.wait && isInForce(err) {
		return a.awaitUnsaved(chosen, control.AsError(err))
	}
	result := revocation{Revocation: done}
	if err == nil && !a.dryRun {
		err = a.service(a.signer()).KeepRevokedOut(a.ctx, service.Order{Act: f.Act, Motive: f.motive}, f.Revoked, &result.Revocation)
	}
	if err == nil && !a.dryRun && pending(result.Proposals...) == nil {
		err = a.service(a.signer()).CheckPicked(a.ctx, &f.Picking)
	}
	if err == nil && f.wait && !a.dryRun && pending(result.Proposals...) == nil {
		result.Enforcement, err = a.awaitSealed(f.Act, slices.Concat(result.Machines, result.Unchanged))
	}
	if err != nil {
		return err
	}
	if f.Act == control.Revoke {
		result.LiveTokens = a.tokensThatReadmit(slices.Concat(result.Machines, result.AlreadyGone))
	}
	if err := a.print(result, func() {
		a.printAct(f.Act, result)
		a.printEnforcement(result.Enforcement)
	}); err != nil {
		return err
	}
	a.noteLiveTokens(result.LiveTokens)
	return cmp.Or(pending(result.Proposals...), incomplete(result.Enforcement))
}

// selectFor reads the machines that are given by name or in a file, or else lists those that --depot, --owner and --since mean.
func (a *app) selectFor(f *actFlags, args []string) (*selection.Selection, error) {
	switch {
	case len(f.Depots) == 0 && f.Owner == "" && f.Since == 0:
		return a.readSelection(args, f.file)
	case len(args) > 0 || f.file.given():
		return nil, invalid("give machines in one way: by name, in a CSV file, or by flags that pick them")
	case slices.Contains(f.Depots, ""):
		return nil, invalid("--depot is empty")
	case f.Act == control.Reinstate && f.Since == 0:
		return nil, invalid("--depot needs --since, as --owner does, or it would also let back in every machine that was ever stolen there").
			WithHint("`meshlock log --kind revoke --depot DEPOT` shows the heights")
	}
	return a.service(a.signer()).Pick(a.ctx, &f.Picking)
}

// carry leaves the whole workflow to the signer if it needs no person and no file, so that one call precedes the denial.
func (a *app) carry(names []string, order service.Order) (control.Revocation, error) {
	client := a.signer()
	if a.yes && !a.dryRun && len(names) > 0 && !client.IsRemote() {
		request := control.RevokeRequest{Act: order.Act, Machines: names, Motive: order.Motive, Timeout: a.timeout}
		return control.RevokeWorkflow.Run(a.ctx, client, request, a.timeout, a.showProgress)
	}
	if !a.yes {
		order.Confirm = func(machines []control.Machine) error {
			service.ListSome(a.note, machines)
			if order.Act == control.Reinstate {
				a.note(copyWarning)
			}
			return a.confirm("%s %s?", terminal.Capital(order.Act.String()), service.Count(machines))
		}
	}
	return a.service(client).Carry(a.ctx, order)
}

const copyWarning = "Whoever has a copy of a reinstated machine's disk could return in its place."

// awaitSealed is --wait for an act that the log has. The confirmation makes sure that the head which the machines are held to has it too.
func (a *app) awaitSealed(act control.Act, machines []control.Machine) (enforcement *control.Enforcement, err error) {
	if err := a.catchUp(); err != nil {
		return nil, fmt.Errorf("the %s is sealed and saved, but the machines were not asked: %w", act.Noun(), err)
	}
	if signer := a.service(a.signer()); act.Blocks() {
		enforcement, err = signer.AwaitRefusal(a.ctx, machines)
	} else {
		enforcement, err = signer.AwaitHead(a.ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("the %s is sealed and saved, but the machines have not confirmed it: %w", act.Noun(), err)
	}
	return enforcement, nil
}

// isInForce reports whether machines enforce an act that has failed.
func isInForce(err error) bool {
	return err != nil && slices.Contains([]control.Effect{control.EffectSpreading, control.EffectSealed}, control.AsError(err).Effect)
}

// awaitUnsaved is --wait for an act that no quorum has sealed or saved. The command
// still fails, because only the log makes it final, but it says which machines enforce it.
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

func (a *app) printAct(act control.Act, r revocation) {
	count := terminal.Count(len(r.Machines), "machine")
	if len(r.Machines) == 1 {
		count = r.Machines[0].Name
	}
	if len(r.AlreadyGone) == 1 {
		a.say("%s has already gone: %s.", r.AlreadyGone[0].Name, r.AlreadyGone[0].Reason)
	} else if len(r.AlreadyGone) > 1 {
		a.say("%d machines have already gone.", len(r.AlreadyGone))
	}
	already := map[control.Act]string{control.Suspend: "suspended already", control.Resume: "not suspended", control.Reinstate: "not revoked"}[act]
	if len(r.Unchanged) == 1 {
		a.say("%s.", strings.TrimSuffix(fmt.Sprintf("%s is %s: %s", r.Unchanged[0].Name, already, r.Unchanged[0].Reason), ": "))
	} else if len(r.Unchanged) > 1 {
		a.say("%d machines are %s.", len(r.Unchanged), already)
	}
	switch {
	case len(r.Machines) == 0:
		if len(r.AlreadyGone)+len(r.Unchanged) == 0 {
			a.say("There is no machine to %v.", act)
		}
		return
	case a.dryRun:
		a.say("Would %v %s:", act, terminal.Count(len(r.Machines), "machine"))
		a.printMachines(r.Machines)
	case r.Receipt != nil:
		a.say("%s %s at height %d.", terminal.Capital(act.Done()), count, r.Receipt.Height)
	case pending(r.Proposals...) == nil:
		a.say("%s %s.", terminal.Capital(act.Done()), count)
	default:
		a.printProposed(act, count, r)
	}
	if act == control.Reinstate && (a.yes || a.dryRun) {
		a.say(copyWarning)
	}
}

func (a *app) printProposed(act control.Act, count string, r revocation) {
	a.say("%s %s is beyond what this signer may do alone.", terminal.Capital(act.Doing()), count)
	for _, proposed := range r.Proposals {
		a.printOutcome(proposed)
	}
	if len(r.OtherSigners) > 0 && act.Blocks() {
		a.say("These signers have the budget to do it alone, at once: %s.", strings.Join(r.OtherSigners, ", "))
	} else if len(r.OtherSigners) > 0 {
		a.say("The suspension is %s's, which can end it alone%s.", r.OtherSigners[0], control.IfGranter(r.Machines...))
	}
}
