package service

import (
	"context"
	"fmt"
	"slices"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/operator/selection"
	"meshlock/internal/operator/terminal"
)

// A Picking is the machines in some depots, or in all, and of any owner given, that an act could concern. For a
// reinstatement those are the ones that were revoked at or above a height, and not cut off.
type Picking struct {
	Act    control.Act
	Depots []string
	Owner  string
	Since  uint64
	// Revoked are those that Pick has passed over for a revocation or a suspension, and that could be reinstated.
	Revoked []control.Machine
	// picked has the machines' identities, and behind says why the head that gave them may be old.
	picked []string
	behind error
}

// Pick lists the machines. A list is whole only on a confirmed head, but a revocation or a suspension waits for no quorum. So follow it with CheckPicked.
func (s Service) Pick(ctx context.Context, p *Picking) (_ *selection.Selection, err error) {
	patience := s.Timeout
	if p.Act.Blocks() {
		patience = Briefly
	}
	if p.behind = s.CatchUp(ctx, patience); p.behind != nil && !p.Act.Blocks() {
		return nil, fmt.Errorf("nothing was %s: %w", p.Act.Done(), p.behind)
	}
	if p.picked, err = s.listPicked(ctx, p); p.behind != nil && control.Is(err, control.NotFound) {
		return nil, fmt.Errorf("%s\nbut %w", err.Error(), p.behind)
	} else if p.behind != nil {
		s.note("Machines that joined lately may be left out, since %v.", p.behind)
	}
	return selection.Of(p.picked...), err
}

// CheckPicked fails if the list came from an old head, and lacks a machine. The act has confirmed the head since.
func (s Service) CheckPicked(ctx context.Context, p *Picking) error {
	if p.behind == nil {
		return nil
	}
	now, err := s.listPicked(ctx, p)
	if err != nil {
		return control.Errorf(control.Unavailable, "the %s went ahead, but could not be checked on the latest head: %v", p.Act.Noun(), err)
	}
	slices.Sort(p.picked)
	missed := slices.DeleteFunc(now, func(identity string) bool {
		_, found := slices.BinarySearch(p.picked, identity)
		return found
	})
	if len(missed) == 0 {
		return nil
	}
	return control.Errorf(control.Unavailable, "the %s went ahead, but this signer was behind, and missed %s", p.Act.Noun(), terminal.Count(len(missed), "machine")).
		WithHint("it has caught up, so repeat the command")
}

func (s Service) listPicked(ctx context.Context, p *Picking) (identities []string, _ error) {
	depots, owner := p.Depots, p.Owner
	p.Revoked = nil
	if len(depots) == 0 {
		depots = []string{""}
	}
	q, err := s.OwnedBy(ctx, owner, control.Query{State: control.StateAny})
	if err != nil {
		return nil, err
	}
	var cutOff, lost []control.Machine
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
		for _, m := range list.Machines {
			switch {
			case p.Act == control.Reinstate && m.State == control.StateRevoked && m.Revoked == nil:
				lost = append(lost, m)
			case p.Act.Blocks() && m.State == control.StateRevoked:
				p.Revoked = append(p.Revoked, m)
			case !concerns(p.Act, &m, p.Since):
			case m.CutOff:
				cutOff = append(cutOff, m)
			default:
				identities = append(identities, m.Identity.String())
			}
		}
	}
	if len(cutOff) > 0 {
		s.note("This leaves out %s that a stolen signer vouched for after its cut-off:", terminal.Count(len(cutOff), "machine"))
		ListSome(s.note, cutOff)
	}
	if len(lost) > 0 {
		s.note("This leaves out %s that went in lost blocks, and can only join again:", terminal.Count(len(lost), "machine"))
		ListSome(s.note, lost)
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
