package service

import (
	"context"
	"fmt"
	"slices"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/operator/terminal"
)

// Pick returns the identities of the machines in some depots, or in all, and of any owner given, that an act could concern. For a
// reinstatement those are the ones that were revoked at or above a height, and not cut off.
// A list is whole only on a confirmed head, but a suspension waits for no quorum, and goes on with a note.
func (s Service) Pick(ctx context.Context, act control.Act, depots []string, owner string, since uint64) (identities []string, _ error) {
	patience := s.Timeout
	if act.Blocks() {
		patience = Briefly
	}
	if behind := s.CatchUp(ctx, patience); behind != nil && act.Blocks() {
		s.note("Machines that joined lately may be left out, since %v.", behind)
	} else if behind != nil {
		return nil, fmt.Errorf("nothing was %s: %w", act.Done(), behind)
	}
	if len(depots) == 0 {
		depots = []string{""}
	}
	q, err := s.OwnedBy(ctx, owner, control.Query{State: control.StateAny})
	if err != nil {
		return nil, err
	}
	var cutOff []control.Machine
	for _, depot := range depots {
		q.Depot = depot
		list, err := s.List(ctx, q)
		switch {
		case err != nil:
			return nil, err
		case len(list.Unsure) > 0 && owner != "":
			return nil, control.Errorf(control.Refused, "blocks were lost, and the log cannot tell whether that owner has %s", terminal.Count(len(list.Unsure), "more machine")).
				WithHint("`meshlock list --owner` shows them; give the machines by name or in a file")
		case len(list.Unsure) > 0:
			return nil, control.Errorf(control.Refused, "blocks were lost, and the log cannot tell whether depot %q has %s", depot, terminal.Count(len(list.Unsure), "more machine")).
				WithHint("`meshlock list --depot` shows them; give the machines by name or in a file")
		case len(list.Machines) == 0 && depot != "" && owner == "":
			return nil, control.Errorf(control.NotFound, "no machine has ever joined depot %q", depot).WithHint("`meshlock list` shows the depots")
		}
		for _, m := range slices.DeleteFunc(list.Machines, func(m control.Machine) bool { return !concerns(act, &m, since) }) {
			if m.CutOff {
				cutOff = append(cutOff, m)
			} else {
				identities = append(identities, m.Identity.String())
			}
		}
	}
	if len(cutOff) > 0 {
		s.note("This leaves out %s that a stolen signer vouched for after its cut-off:", terminal.Count(len(cutOff), "machine"))
		ListSome(s.note, cutOff)
	}
	return identities, nil
}

func concerns(act control.Act, m *control.Machine, since uint64) bool {
	switch act {
	case control.Resume:
		return m.Suspended != nil || m.Suspending
	case control.Reinstate:
		return m.Revoked != nil && m.Revoked.Height >= since
	default:
		return !m.Gone()
	}
}

// Count says how many machines there are, and where.
func Count(machines []control.Machine) string {
	depots := make([]string, len(machines))
	for i := range machines {
		depots[i] = machines[i].Depot
	}
	return query.CountByDepot(depots)
}
