package service

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
	"meshlock/internal/operator/sheet"
	"meshlock/internal/operator/terminal"
)

// An AmendOrder asks to have some machines retagged, renamed or moved.
type AmendOrder struct {
	Action   selection.Action
	Machines *selection.Selection
	// Wish says what is wanted of the machine of a row. An argument has an empty row.
	Wish      func(sheet.Row) (control.Wish, error)
	NewDepots []string
	Motive    control.Motive
	// Confirm and DryRun are as in an Order.
	Confirm func(*Amended) error
	DryRun  bool
}

// Amended is the result of an AmendOrder.
type Amended struct {
	control.AmendPlan
	// Height is that of a confirmed head which has all the changes. It is 0 until there is one.
	Height    uint64            `json:"height,omitempty"`
	Proposals []control.Outcome `json:"proposals,omitempty"`
}

// Amend carries out an order on a confirmed head. Beyond what the signer may do alone it makes proposals, which the result has as pending.
func (s Service) Amend(ctx context.Context, order AmendOrder) (result Amended, _ error) {
	request, err := s.readWishes(ctx, &order)
	if err != nil {
		return result, err
	}
	result.AmendPlan, err = call(ctx, s, control.PlanAmendRoute, request)
	if err != nil || order.DryRun {
		return result, err
	}
	err = order.confirmNew(&result, nil)
	if agreed := result.Changes; err == nil && len(agreed) < len(request.Wishes) {
		if result.AmendPlan, err = s.planAfterBarrier(ctx, request); err == nil {
			err = order.confirmNew(&result, agreed)
		}
	}
	if err != nil {
		return result, err
	} else if len(result.Changes) == 0 {
		return result, s.AwaitSaved(ctx)
	}
	request.Wishes = wishesFor(result.Changes, request.Wishes)
	_, err = callOnceCaughtUp(ctx, s, control.AmendRoute, request)
	if control.Is(err, control.NeedsApprovals) {
		result.WhyApprovals = cmp.Or(result.WhyApprovals, err.Error())
		result.Proposals, err = s.proposeAmends(ctx, request)
	}
	if err != nil || len(control.Pending(result.Proposals...)) > 0 {
		return result, err
	}
	result.Height, err = s.checkAmended(ctx, request)
	return result, err
}

// confirmNew asks about a plan's changes, unless they are those that were agreed to.
func (o *AmendOrder) confirmNew(plan *Amended, agreed []control.Change) error {
	if o.Confirm == nil || len(plan.Changes) == 0 || reflect.DeepEqual(plan.Changes, agreed) {
		return nil
	}
	return o.Confirm(plan)
}

// planAfterBarrier is for an order with machines that look as wished. An earlier request may still be on its way to change them.
// The barrier can end proposals, so it follows the confirmation.
func (s Service) planAfterBarrier(ctx context.Context, request control.Amendment) (control.AmendPlan, error) {
	if _, err := callOnceCaughtUp(ctx, s, control.BarrierRoute, request); err != nil {
		return control.AmendPlan{}, fmt.Errorf("some machines are as wished, but the log has yet to note this request, so an earlier one could still change them: %w", err)
	}
	return call(ctx, s, control.PlanAmendRoute, request)
}

// readWishes returns one wish for each machine. It names every bad row before it returns any.
func (s Service) readWishes(ctx context.Context, order *AmendOrder) (request control.Amendment, _ error) {
	if behind := s.CatchUp(ctx, s.Timeout); behind != nil {
		return request, fmt.Errorf("nothing was %s: %w", order.Action.Done, behind)
	}
	order.Machines.Outdated = func(row sheet.Row, m *control.Machine) bool {
		wish, _ := order.Wish(row) // a bad row is reported below
		return wish.Name == m.Name || wish.Depot == m.Depot
	}
	if _, err := s.findQuickly(ctx, order.Machines); err != nil {
		return request, err
	} else if err := s.RefuseDoubtful(order.Machines, order.Action, order.Confirm != nil); err != nil {
		return request, err
	}
	current, err := s.Rules(ctx)
	if err != nil {
		return request, err
	}
	var bad selection.Problems
	code, earlier := control.Invalid, map[trust.PublicKey]control.Wish{}
	for row, m := range order.Machines.Rows() {
		wish, err := order.Wish(row)
		wish.Machine = m.Target()
		first, repeated := earlier[m.Identity]
		earlier[m.Identity] = wish
		switch err := cmp.Or(err, current.CheckDefined(wish.Add), current.CheckDefined(wish.Remove)); {
		case err != nil && row.Line == 0: // every argument has the same wish
			return request, control.Errorf(control.Invalid, "%v", err).WithHint("`meshlock rules tags` lists the tags")
		case err != nil:
			bad.Add(row.Line, "%v", err)
		case m.Gone():
			code = control.Refused
			bad.Add(row.Line, "%s has gone: %s", m.Name, m.Reason)
		case !repeated:
			request.Wishes = append(request.Wishes, wish)
		case !reflect.DeepEqual(first, wish):
			bad.Add(row.Line, "an earlier line asks something else for %s", m.Name)
		}
	}
	if len(bad) > 0 {
		return request, control.Errorf(code, "nothing was %s:\n  %s", order.Action.Done, bad)
	}
	request.NewDepots, request.Motive = order.NewDepots, order.Motive
	return request, nil
}

// wishesFor returns those of some wishes that a plan has changes for, in its order.
func wishesFor(changes []control.Change, wishes []control.Wish) (needed []control.Wish) {
	byIdentity := map[trust.PublicKey]control.Wish{}
	for _, wish := range wishes {
		byIdentity[wish.Machine.Identity] = wish
	}
	for _, change := range changes {
		needed = append(needed, byIdentity[change.Identity])
	}
	return needed
}

// proposeAmends proposes in batches. The same changes give the same proposals, so a second run adds to the approvals of the first.
func (s Service) proposeAmends(ctx context.Context, request control.Amendment) (outcomes []control.Outcome, _ error) {
	defer s.tell(control.Progress{})
	done := 0
	for batch := range slices.Chunk(request.Wishes, trust.MaxItems) {
		review, err := call(ctx, s, control.ProposeRoute, control.Draft{Amend: batch, Motive: request.Motive})
		var outcome control.Outcome
		if err == nil {
			outcome, err = s.Settle(ctx, review)
		}
		if err != nil {
			return outcomes, fmt.Errorf("after %d of %d machines: %w", done, len(request.Wishes), err)
		}
		outcome.Does = nil // the result already lists the changes
		outcomes, done = append(outcomes, outcome), done+len(batch)
		s.tell(control.Progress{Task: "proposing", Done: done, Total: len(request.Wishes)})
	}
	return outcomes, nil
}

// checkAmended fails unless a confirmed head has every machine as wished, since the log passes over one that was changed meanwhile.
func (s Service) checkAmended(ctx context.Context, request control.Amendment) (height uint64, _ error) {
	height, err := s.ConfirmedHeight(ctx, s.Timeout)
	if err != nil {
		return 0, fmt.Errorf("the change went ahead, but could not be checked on the latest head: %w", err)
	}
	left, err := call(ctx, s, control.PlanAmendRoute, request)
	switch {
	case control.Is(err, control.Unavailable):
		return 0, fmt.Errorf("the change went ahead, but could not be checked on the latest head: %w", err)
	case err != nil:
		return 0, control.Errorf(control.Refused, "another request has overtaken this one in part. A repeat would now say: %v", err)
	case len(left.Changes) > 0:
		return 0, control.Errorf(control.Refused, "the log has left %s unchanged, such as %s: another request came first", terminal.Count(len(left.Changes), "machine"), left.Changes[0].Before.Name).
			WithHint("repeat the command if it is still wanted")
	}
	return height, nil
}
