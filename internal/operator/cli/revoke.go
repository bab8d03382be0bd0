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
	// Depots are those that it leaves empty, whose tokens it withdraws.
	Depots          []string `json:"depots_emptied,omitempty"`
	TokensWithdrawn bool     `json:"tokens_withdrawn,omitempty"`
	// Receipt is of the last update that was sealed, if every one was.
	Receipt     *control.Receipt `json:"receipt,omitempty"`
	Proposals   []outcome        `json:"proposals,omitempty"`
	Enforcement *enforcement     `json:"enforcement,omitempty"`
	// overtaken are the identities of those that turned out to have left, or to have been revoked by others.
	overtaken []string
	// owed are the Depots that machines which have already gone left empty, and that nobody has closed.
	owed []string
	// unemptied says that one of Depots was closed only because the plan had named it.
	unemptied bool
}

func (a *app) revokeCommand() *cobra.Command {
	var csvFile string
	var wait, keepTokens bool
	cmd := &cobra.Command{
		Use:   "revoke MACHINE... | --csv FILE",
		Short: "Cut machines off for good (on a signer)",
		Long: `Cut machines off for good. Run it on a signer. A machine is given by its name,
mesh address or key.

It takes effect at once and cannot be undone: a machine that was revoked by
mistake joins again.

One signer may revoke a few machines alone, and that works even with the
coordinator and the other signers down. Beyond its budget the command makes
proposals for other signers to approve, and exits with code 7.

If that leaves a depot without machines, alone or with other revocations, every
signer's tokens for the depot are withdrawn, unless --keep-tokens is given.

` + machinesCSVHelp + ` Machines that have
already gone are passed over, so an interrupted run is safe to repeat.`,
		Example: "  meshlock revoke laptop-17\n  meshlock revoke --csv closed-depot.csv --dry-run",
		RunE: a.run(func(args []string) error {
			result, err := a.revoke(args, csvFile, keepTokens)
			if err == nil && wait && !a.dryRun && (result.Receipt != nil || len(result.Machines) == 0) {
				result.Enforcement, err = a.awaitEnforcement(a.signer(), false)
			}
			if err != nil {
				return err
			}
			if err := a.print(result, func() {
				a.printRevocation(result)
				a.printEnforcement(result.Enforcement)
			}); err != nil {
				return err
			}
			return cmp.Or(pending(result.Proposals...), result.Enforcement.incomplete())
		}),
	}
	cmd.Flags().StringVar(&csvFile, "csv", "", "read the machines from this `file`")
	cmd.Flags().BoolVar(&keepTokens, "keep-tokens", false, "leave the tokens of a depot that this empties")
	waitFlag(cmd, &wait)
	return a.withDryRun(cmd)
}

// revoke acts on whatever head the signer has, so that it needs nobody else. But
// names pass from one machine to another, so it succeeds only on a confirmed head.
func (a *app) revoke(names []string, csvFile string, keepTokens bool) (revocation, error) {
	client := a.signer()
	chosen, err := a.readSelection(names, csvFile)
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
		err = a.refuseDoubtful(client, chosen)
	}
	if err == nil && !keepTokens {
		err = a.planClosures(client, &result)
	}
	if err != nil || a.dryRun {
		return result, err
	}
	gone, planned := slices.Clone(result.AlreadyGone), result.Depots
	result.Depots = nil // from here on, those that are closed
	if len(result.Machines) > 0 {
		if err = a.carryOut(client, &result, planned, keepTokens); err == nil {
			err = a.checkNoneMissed(client, chosen, &result)
		}
	}
	if err == nil && len(result.AlreadyGone) > 0 && pending(result.Proposals...) == nil {
		err = a.awaitSaved()
	}
	if err == nil && len(gone) > 0 {
		err = a.finishEarlierRun(client, &result, gone, len(result.Machines)+len(result.overtaken) > 0)
	}
	return result, err
}

// planClosures finds the depots whose tokens the command would withdraw.
func (a *app) planClosures(client *control.Client, r *revocation) (err error) {
	if len(r.Machines) > 0 {
		r.Depots, err = call(a, client, control.EmptiedRoute, targetsOf(r.Machines))
	}
	if err == nil && len(r.AlreadyGone) > 0 {
		r.owed, err = call(a, client, control.OwedRoute, targetsOf(r.AlreadyGone))
	}
	r.Depots = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Depots, r.owed))))
	return err
}

// finishEarlierRun gives a repeat what the first run may have missed: the closure of the depots that it emptied, and its receipt.
func (a *app) finishEarlierRun(client *control.Client, r *revocation, gone []control.Machine, asked bool) error {
	revoked := slices.DeleteFunc(gone, func(m control.Machine) bool { return m.State != control.StateRevoked })
	if len(revoked) == 0 {
		return nil
	}
	if r.Receipt == nil && len(r.Proposals) == 0 {
		// It changes nothing, since they have gone. A signer that refuses has no receipt to give.
		if receipt, err := call(a, client, control.RevokeRoute, targetsOf(revoked)); err == nil {
			r.Receipt = receipt.Sealed()
		} else if control.Is(err, control.Unavailable) {
			return err
		}
	}
	revoked = slices.DeleteFunc(revoked, func(m control.Machine) bool {
		return !slices.ContainsFunc(r.owed, func(depot string) bool { return trust.FoldName(depot) == trust.FoldName(m.Depot) })
	})
	if len(revoked) == 0 {
		return nil
	}
	if agreed := asked || a.confirm("They have gone, which left %s empty. Withdraw every token for it?", depotNames(r.owed)) == nil; !agreed {
		a.note("Any tokens for %s are left as they are.", depotNames(r.owed))
		return nil
	}
	if err := a.expectRevocation(client, revoked, false); err != nil {
		return err
	}
	return a.closeEmptied(client, r, revoked, r.owed)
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
			WithHint("it has caught up: repeat the command if you meant the machines listed, and not if they replace those that you meant")
	}
	return nil
}

func (a *app) carryOut(client *control.Client, result *revocation, depots []string, keepTokens bool) error {
	if !a.yes {
		listSome(a.note, result.Machines)
	}
	also := ""
	if len(depots) > 0 {
		also = ", and withdraw every token for " + depotNames(depots)
	}
	if err := a.confirm("Revoke %s for good%s?", terminal.Count(len(result.Machines), "machine"), also); err != nil {
		return err
	}
	if err := a.expectRevocation(client, result.Machines, keepTokens); err != nil {
		return err
	}
	if err := a.revokeMachines(client, result); err != nil {
		return warnOfTokens(err, depots)
	}
	if !keepTokens {
		if err := a.closeEmptied(client, result, result.Machines, withoutDepots(depots, result.owed)); err != nil {
			return err
		}
	}
	for i := range result.Proposals {
		a.checkClosures(client, &result.Proposals[i].Review, keepTokens)
	}
	return a.setAsideOvertaken(client, result)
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
	if r.unemptied {
		a.say("Withdrew every token for %s, as planned.", depotNames(r.Depots))
	} else if r.TokensWithdrawn {
		a.say("Withdrew every token for %s, which this leaves empty.", depotNames(r.Depots))
	} else if a.dryRun && len(r.Depots) > 0 {
		a.say("Would withdraw every token for %s, which this leaves empty.", depotNames(r.Depots))
	}
}
