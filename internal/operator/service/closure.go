package service

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// A Closing asks to end some depots' tokens and to revoke their machines.
type Closing struct {
	Depots []string
	Motive control.Motive
	DryRun bool
	// Confirm is shown the machines before anything changes, and stops the closing by an error.
	Confirm func([]control.Machine) error
}

// Closed is the result of a Closing.
type Closed struct {
	control.Revocation
	// Closure is the receipt of the update that ended the depots' tokens.
	Closure *control.Receipt
	// Later are the machines that joined after the closure, which stay.
	Later []control.Machine
}

// CloseDepots ends the tokens first, so that no machine can join with one and escape the revocation.
func (s Service) CloseDepots(ctx context.Context, order Closing) (closed Closed, _ error) {
	err := CheckMotive(order.Motive)
	if err == nil {
		err = s.CatchUp(ctx, s.Timeout)
	}
	if err == nil {
		closed.Machines, err = s.machinesIn(ctx, order.Depots)
	}
	if err != nil || order.DryRun {
		return closed, err
	}
	if err := order.Confirm(closed.Machines); err != nil {
		return closed, err
	}
	receipt, err := s.Withdraw(ctx, control.Withdrawal{Depots: order.Depots})
	if err != nil {
		return closed, fmt.Errorf("nothing was revoked: %w", err)
	}
	closed.Closure = &receipt
	if err := s.revokePresent(ctx, &closed, order); err != nil {
		return closed, fmt.Errorf("the tokens for %s were withdrawn at height %d, but the revocation is not finished: %w", DepotNames(order.Depots), receipt.Height, err)
	}
	return closed, nil
}

// revokePresent revokes the machines that some depots had when they were closed.
func (s Service) revokePresent(ctx context.Context, closed *Closed, order Closing) error {
	machines, err := s.machinesIn(ctx, order.Depots)
	if err != nil {
		return err
	}
	closed.Machines = []control.Machine{}
	for _, m := range machines {
		if m.Admitted <= closed.Closure.Height {
			closed.Machines = append(closed.Machines, m)
		} else {
			closed.Later = append(closed.Later, m)
		}
	}
	if len(closed.Machines) == 0 {
		return nil
	}
	closed.Revocation, err = s.RevokeFound(ctx, closed.Machines, order.Motive)
	return err
}

// machinesIn lists the machines of some depots that are in the roster, once each.
func (s Service) machinesIn(ctx context.Context, depots []string) ([]control.Machine, error) {
	machines, seen := []control.Machine{}, map[uint32]bool{}
	for _, depot := range depots {
		found, err := call(ctx, s, control.MachinesRoute, control.Query{Depot: depot})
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

// DepotNames names the first few of some depots, for a sentence.
func DepotNames(depots []string) string {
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
