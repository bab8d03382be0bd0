package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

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
		Long: `End a depot's tokens, and then revoke its machines. Run it on a signer.

It first seals the depot's closure, which ends the tokens that any signer has
issued for the depot so far. That needs a quorum of signers. It then revokes the
machines that the depot had at that height, as "meshlock revoke" does: beyond the
signer's budget it makes proposals, and exits with code 7.

Tokens that name no depot are not touched, nor are permits, and tokens that are
issued afterwards work. An interrupted run is finished by running it again. If the
depot has gained a token or a machine since its tokens were first withdrawn,
--yes is refused, so that a late repeat spares those. A machine that was moved or
renamed since then counts as gained.`,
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
			return cmp.Or(pending(result.Proposals...), incomplete(result.Enforcement), a.checkDepotsEmptied(result.Depots), a.refuseUnusedDepots(result.Depots, result.Closure))
		}),
	}
	motiveFlags(cmd, &motive)
	a.partialWaitFlags(cmd, &wait)
	return a.withDryRun(cmd)
}

// closeAndRevoke ends the tokens first, so that no machine can join with one and escape the revocation.
func (a *app) closeAndRevoke(depots []string, motive control.Motive) (depotClosure, error) {
	client, result := a.signer(), depotClosure{Depots: depots}
	err := cmp.Or(checkDepotNames(depots), service.CheckMotive(motive))
	if err == nil {
		err = a.catchUp()
	}
	if err == nil {
		depots, err = a.spellDepots(depots)
		result.Depots = depots
	}
	if err == nil {
		result.Machines, err = a.machinesIn(client, depots)
	}
	if err == nil {
		err = a.refuseLateRepeat(client, depots, result.Machines)
	}
	if err == nil {
		err = a.noteUnknownDepots(client, depots)
	}
	if err != nil || a.dryRun {
		return result, err
	}
	if !a.yes {
		service.ListSome(a.note, result.Machines)
	}
	if err := a.confirm("Withdraw every token for %s, and revoke %s?", depotNames(depots), terminal.Count(len(result.Machines), "machine")); err != nil {
		return result, err
	}
	receipt, err := a.withdraw(client, control.Withdrawal{Depots: depots})
	if err != nil {
		return result, fmt.Errorf("nothing was revoked: %w", err)
	}
	result.Closure = &receipt
	client.Require(receipt.Height)
	if err := a.revokePresent(client, &result, motive); err != nil {
		return result, fmt.Errorf("the tokens for %s were withdrawn at height %d, but the revocation is not finished: %w", depotNames(depots), receipt.Height, err)
	}
	if len(result.Machines) == 0 && motive != (control.Motive{}) {
		a.note("Machines that were revoked earlier keep the reason and actor that were given then.")
	}
	result.LiveTokens = a.tokensThatReadmit(result.Machines)
	return result, nil
}

// revokePresent revokes the machines that some depots had when they were closed.
func (a *app) revokePresent(client *control.Client, closed *depotClosure, motive control.Motive) error {
	machines, err := a.machinesIn(client, closed.Depots)
	if err != nil {
		return err
	}
	shown := map[trust.Target]bool{}
	for _, m := range closed.Machines {
		shown[m.Target()] = true
	}
	closed.Machines = []control.Machine{}
	for _, m := range machines {
		if shown[m.Target()] || !cameAfter(m, closed.Closure.Height) {
			closed.Machines = append(closed.Machines, m)
		} else {
			closed.Later = append(closed.Later, m)
		}
	}
	var revoked []control.Machine
	for _, depot := range closed.Depots {
		found, err := call(a, client, control.MachinesRoute, control.Query{Depot: depot, State: control.StateRevoked})
		if revoked = append(revoked, found...); err != nil {
			return err
		}
	}
	if len(closed.Machines) > 0 {
		if closed.Revocation, err = a.service(client).RevokeFound(a.ctx, closed.Machines, motive); err != nil {
			return err
		}
	}
	return a.service(client).KeepRevokedOut(a.ctx, service.Order{Motive: motive}, revoked, &closed.Revocation)
}

// machinesIn lists the machines of some depots that are in the roster, once each.
func (a *app) machinesIn(client *control.Client, depots []string) ([]control.Machine, error) {
	machines, seen := []control.Machine{}, map[uint32]bool{}
	for _, depot := range depots {
		found, err := call(a, client, control.MachinesRoute, control.Query{Depot: depot})
		if err != nil {
			return nil, err
		}
		for _, m := range found {
			if !seen[m.Slot] {
				machines, seen[m.Slot] = append(machines, m), true
			}
		}
	}
	return machines, nil
}

// checkDepotsEmptied names the machines that a closure leaves in, because they may belong to another depot.
func (a *app) checkDepotsEmptied(depots []string) error {
	var addresses []string
	for _, depot := range depots {
		unsure, err := call(a, a.signer(), control.UnsureRoute, control.Query{Depot: depot})
		if err != nil {
			return err
		}
		for _, m := range unsure {
			addresses = append(addresses, m.MeshIP.String())
		}
	}
	if len(addresses) == 0 {
		return nil
	}
	return control.Errorf(control.Refused, "some machines stay in, since the log has only a short form of their depot, which two depots share: %s", strings.Join(addresses, " ")).
		WithHint("they joined in lost blocks; revoke by its mesh address each that your own records put in the closed depot")
}

func (a *app) printDepotClosure(closed depotClosure) {
	if a.dryRun {
		a.say("Would withdraw every token for %s.", depotNames(closed.Depots))
	} else {
		a.say("Withdrew every token for %s at height %d.", depotNames(closed.Depots), closed.Closure.Height)
	}
	if len(closed.Machines)+len(closed.AlreadyGone) == 0 {
		a.say("There is no machine in %s to revoke.", depotNames(closed.Depots))
	} else {
		a.printAct(control.Revoke, closed.revocation)
	}
	if len(closed.Later) > 0 {
		a.say("%s joined after the closure, and will stay:", terminal.Count(len(closed.Later), "machine"))
		a.printMachines(closed.Later)
	}
	a.printEnforcement(closed.Enforcement)
}

func checkDepotNames(depots []string) error {
	for _, depot := range depots {
		if depot == "" {
			return invalid("a depot's name cannot be empty")
		} else if err := trust.CheckName(composed(depot)); err != nil && trust.CheckName(depot) != nil {
			return invalid("%q: %v", depot, err)
		}
	}
	return nil
}

// spellDepots gives each name composed, as new tokens have it, and also as it stands if the log has it so.
func (a *app) spellDepots(depots []string) (spellings []string, _ error) {
	for _, depot := range depots {
		stored, err := a.service(a.signer()).DepotAsStored(a.ctx, depot)
		if err != nil {
			return nil, err
		}
		spellings = append(spellings, stored, composed(depot))
	}
	return slices.Compact(spellings), nil
}

// withdrawDepots is `token withdraw --depot`.
func (a *app) withdrawDepots(depots []string) error {
	if err := checkDepotNames(depots); err != nil {
		return err
	}
	depots, err := a.spellDepots(depots)
	if err != nil {
		return err
	}
	if err := a.confirm("Withdraw every signer's tokens for %s?", depotNames(depots)); err != nil {
		return err
	}
	receipt, err := a.withdraw(a.signer(), control.Withdrawal{Depots: depots})
	if err != nil {
		return err
	}
	if err := a.refuseUnusedDepots(depots, &receipt); err != nil {
		return err
	}
	closed := control.Closed{Receipt: receipt, Depots: depots}
	return a.print(closed, func() { a.say("Withdrew every token for %s at height %d.", depotNames(depots), receipt.Height) })
}

// refuseUnusedDepots keeps a closure from succeeding if a depot may be mistyped. A dry run has no receipt.
func (a *app) refuseUnusedDepots(depots []string, closure *control.Receipt) error {
	if closure == nil {
		return nil
	}
	if unused := a.unusedDepots(depots, closure.Height); len(unused) > 0 {
		return control.Errorf(control.NotFound, "the log has no machine or token of %s; the withdrawal was sealed all the same at height %d, for every depot given", depotNames(unused), closure.Height).
			WithHint("`meshlock token list` shows the depots whose tokens still work")
	}
	return nil
}

func depotNames(depots []string) string {
	const shown = 5
	var names []string
	for _, depot := range depots[:min(len(depots), shown)] {
		names = append(names, strconv.Quote(depot))
	}
	switch {
	case len(depots) == 1:
		return "depot " + names[0]
	case len(depots) > shown:
		names = append(names, "...")
	}
	return terminal.Count(len(depots), "depot") + " (" + strings.Join(names, ", ") + ")"
}
