package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// slowSeal is how long a revocation may take before the operator is told what happens meanwhile.
const slowSeal = 4 * time.Second

func init() { register(groupMachines, (*app).revokeCommand) }

// revocation is the result of `revoke`.
type revocation struct {
	// Machines are those that this run acts on, and AlreadyGone those that it need not.
	Machines    []control.Machine `json:"machines"`
	AlreadyGone []control.Machine `json:"already_gone,omitempty"`
	// LiveTokens are those with which the machines could join again. Revoking ends no token.
	LiveTokens control.SomeTokens `json:"live_tokens,omitzero"`
	// Receipt is of the last update that was sealed, if every one was.
	Receipt     *control.Receipt `json:"receipt,omitempty"`
	Proposals   []outcome        `json:"proposals,omitempty"`
	Enforcement *enforcement     `json:"enforcement,omitempty"`
	// overtaken are the identities of those that turned out to have left, or to have been revoked by others.
	overtaken []string
}

func (a *app) revokeCommand() *cobra.Command {
	var file machineFile
	var wait bool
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
		Example: "  meshlock revoke laptop-17\n  meshlock revoke --csv lost-tills.csv --dry-run",
		RunE: a.run(func(args []string) error {
			result, err := a.revoke(args, file)
			if err == nil && wait && !a.dryRun && (result.Receipt != nil || len(result.Machines) == 0) {
				result.Enforcement, err = a.awaitEnforcement(a.signer(), false)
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
			return cmp.Or(pending(result.Proposals...), result.Enforcement.incomplete())
		}),
	}
	file.bind(cmd, "csv", "read the machines from this `file`")
	waitFlag(cmd, &wait)
	return a.withDryRun(cmd)
}

// revoke acts on whatever head the signer has, so that it needs nobody else. But
// names pass from one machine to another, so it succeeds only on a confirmed head.
func (a *app) revoke(names []string, file machineFile) (revocation, error) {
	client := a.signer()
	chosen, err := a.readSelection(names, file)
	if err != nil {
		return revocation{}, err
	}
	result, err := a.planOnceKnown(client, chosen)
	if control.Is(err, control.NotFound) || control.Is(err, control.Invalid) {
		if behind := a.catchUpWithin(briefly); behind != nil {
			return result, fmt.Errorf("%s\nbut %w", err.Error(), behind)
		}
		result, err = a.planRevocation(client, chosen)
	} else if err == nil && len(result.Machines) == 0 {
		if behind := a.catchUp(); behind != nil {
			return result, fmt.Errorf("nothing was revoked: this signer knows only of machines that have gone, but %w", behind)
		}
		result, err = a.planRevocation(client, chosen)
	}
	if err == nil {
		err = a.refuseDoubtful(chosen)
	}
	if err != nil || a.dryRun {
		return result, err
	}
	gone := slices.Clone(result.AlreadyGone)
	if len(result.Machines) > 0 {
		if err = a.carryOut(client, &result); err == nil {
			err = a.checkNoneMissed(client, chosen, &result)
		}
	}
	if err == nil && len(result.AlreadyGone) > 0 && pending(result.Proposals...) == nil {
		err = a.awaitSaved()
	}
	if err == nil && len(gone) > 0 {
		err = a.findEarlierReceipt(client, &result, gone)
	}
	return result, err
}

// findEarlierReceipt gives a repeat the receipt that the first run may have missed.
func (a *app) findEarlierReceipt(client *control.Client, r *revocation, gone []control.Machine) error {
	revoked := slices.DeleteFunc(gone, func(m control.Machine) bool { return m.State != control.StateRevoked })
	if len(revoked) == 0 || r.Receipt != nil || len(r.Proposals) > 0 {
		return nil
	}
	// It changes nothing, since they have gone. A signer that refuses has no receipt to give.
	receipt, err := call(a, client, control.RevokeRoute, targetsOf(revoked))
	if control.Is(err, control.Unavailable) {
		return err
	}
	r.Receipt = receipt.Sealed()
	return nil
}

// planOnceKnown waits for the roster of a later head, if an address that leads to no current machine may be in that.
func (a *app) planOnceKnown(client *control.Client, chosen *selection) (result revocation, err error) {
	late := a.poll("the roster of a later sealed head, which says who has that mesh address; nothing was revoked", func() (bool, error) {
		result, err = a.planRevocation(client, chosen)
		return err == nil && len(result.Machines) > 0 || !chosen.meant.early(), nil
	})
	return result, cmp.Or(late, err)
}

func (a *app) planRevocation(client *control.Client, chosen *selection) (revocation, error) {
	result := revocation{Machines: []control.Machine{}}
	machines, err := a.find(client, chosen)
	for _, m := range machines {
		if m.Gone() {
			result.AlreadyGone = append(result.AlreadyGone, m)
		} else {
			result.Machines = append(result.Machines, m)
		}
	}
	return result, err
}

// checkNoneMissed reads the selection again on a confirmed head.
func (a *app) checkNoneMissed(client *control.Client, chosen *selection, done *revocation) error {
	if pending(done.Proposals...) != nil {
		// Proposals are of use without a quorum, and their exit code claims nothing.
		if behind := a.catchUpWithin(briefly); behind != nil {
			a.note("Repeat this command once the signer has caught up: %v.", behind)
			return nil
		}
	} else if behind := a.catchUp(); behind != nil {
		return fmt.Errorf("the machines have gone, but a name may have passed to another machine: %w", behind)
	}
	now, err := a.findAgain(client, chosen)
	if err != nil {
		return control.Errorf(control.Unavailable, "the revocation went ahead, but could not be checked on the latest head: %v", err)
	}
	covered := map[trust.PublicKey]bool{}
	for _, m := range slices.Concat(done.Machines, done.AlreadyGone) {
		covered[m.Identity] = true
	}
	if missed := slices.DeleteFunc(now, func(m control.Machine) bool { return m.Gone() || covered[m.Identity] }); len(missed) > 0 {
		listSome(a.note, missed)
		return control.Errorf(control.Unavailable, "this signer was behind, and missed %s that took over a name or address", terminal.Count(len(missed), "machine")).
			WithHint("it has caught up: revoke the machines listed if you meant them, and not if they replace those that you meant")
	}
	return nil
}

func (a *app) carryOut(client *control.Client, result *revocation) error {
	if !a.yes {
		listSome(a.note, result.Machines)
	}
	if err := a.confirm("Revoke %s for good?", terminal.Count(len(result.Machines), "machine")); err != nil {
		return err
	}
	return a.revokeConfirmed(client, result)
}

// revokeConfirmed revokes result.Machines, alone or by proposals, and records the outcome in result.
func (a *app) revokeConfirmed(client *control.Client, result *revocation) error {
	if err := a.revokeMachines(client, result); err != nil {
		return err
	}
	if err := a.setAsideOvertaken(client, result); err != nil || result.Receipt == nil {
		return err
	}
	for i := range result.Machines {
		m := &result.Machines[i]
		m.State, m.Reason, m.Chain = control.StateRevoked, fmt.Sprintf("it was revoked by height %d", result.Receipt.Height), nil
	}
	return nil
}

func (a *app) revokeMachines(client *control.Client, result *revocation) error {
	receipt, err := a.revokeAlone(client, result.Machines)
	if control.Is(err, control.NeedsApprovals) {
		return a.revokeTogether(client, result)
	}
	result.take(receipt, targetsOf(result.Machines))
	return err
}

// take records the signer's answer for some of the machines.
func (r *revocation) take(answer control.Receipt, targets []trust.Target) {
	r.Receipt = cmp.Or(answer.Sealed(), r.Receipt)
	for _, i := range answer.Refused() {
		r.overtaken = append(r.overtaken, targets[i].Identity.String())
	}
}

// setAsideOvertaken says of each machine that went in another way how it went.
func (a *app) setAsideOvertaken(client *control.Client, r *revocation) error {
	if len(r.overtaken) == 0 {
		return nil
	}
	found, err := call(a, client, control.ResolveRoute, r.overtaken)
	gone := map[trust.PublicKey]bool{}
	for _, each := range found {
		if m := each.Machine; m != nil {
			r.AlreadyGone, gone[m.Identity] = append(r.AlreadyGone, *m), true
		}
	}
	for _, m := range r.Machines {
		if !gone[m.Identity] && slices.Contains(r.overtaken, m.Identity.String()) { // the log has no record by that key
			m.State, m.Reason = control.StateRevoked, "it was revoked, or left, meanwhile"
			r.AlreadyGone, gone[m.Identity] = append(r.AlreadyGone, m), true
		}
	}
	r.Machines = slices.DeleteFunc(r.Machines, func(m control.Machine) bool { return gone[m.Identity] })
	return err
}

func (a *app) revokeAlone(client *control.Client, machines []control.Machine) (control.Receipt, error) {
	slow := time.AfterFunc(slowSeal, func() { a.noteUnsealed(client) })
	defer slow.Stop()
	receipt, err := call(a, client, control.RevokeRoute, targetsOf(machines))
	if control.Is(err, control.Unavailable) {
		now, _ := call(a, client, control.ResolveRoute, []string{machines[0].Identity.String()})
		if len(now) == 1 && now[0].Machine == nil { // it is known only by its roster entry
			now, _ = call(a, client, control.ResolveRoute, []string{machines[0].MeshIP.String()})
		}
		if len(now) == 1 && now[0].Machine != nil && now[0].Machine.State == control.StateBlocked {
			err = a.unsealed(client, "the revocation is spreading as a denial, but is not sealed yet")
		} else if len(now) == 1 && now[0].Machine != nil && now[0].Machine.State == control.StateRevoked {
			err = unsaved("the revocation")
		}
	}
	return receipt, err
}

// revokeTogether proposes the machines in batches. The same machines give the
// same proposals, so a second run adds to the approvals of the first.
func (a *app) revokeTogether(client *control.Client, result *revocation) error {
	targets := targetsOf(result.Machines)
	slices.SortFunc(targets, func(x, y trust.Target) int { return cmp.Compare(x.Slot, y.Slot) })
	progress, done := terminal.NewProgress(a.errOut, "proposing", len(targets)), 0
	defer progress.Close()
	// All are approved before any is waited for, or an outage would keep the later ones from going out as denials.
	batches, reviews := slices.Collect(slices.Chunk(targets, trust.MaxItems)), []control.Review{}
	for _, batch := range batches {
		review, err := call(a, client, control.ProposeRoute, control.Draft{Revoke: batch})
		if err != nil {
			return fmt.Errorf("after %d of %d machines: %w", done, len(targets), err)
		}
		reviews, done = append(reviews, review), done+len(batch)
		progress.Set(done)
	}
	for i, review := range reviews {
		proposed, err := a.settle(client, review)
		if err != nil && len(reviews) > 1 {
			return fmt.Errorf("this signer has approved all %d proposals, and %w", len(reviews), err)
		} else if err != nil {
			return err
		}
		proposed.Does = nil // the result already lists the machines
		result.Proposals = append(result.Proposals, proposed)
		result.take(proposed.answer, batches[i])
	}
	if pending(result.Proposals...) != nil {
		result.Receipt = nil
	}
	return nil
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
	}
}
