package service

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
	"meshlock/internal/operator/terminal"
)

// An Order asks to have some machines revoked, suspended, resumed or reinstated.
type Order struct {
	Act      control.Act
	Machines *selection.Selection
	Motive   control.Motive
	// Confirm asks a person, who is first told of names that earlier machines had. If it is nil, such names are refused.
	Confirm func([]control.Machine) error
	// DryRun returns the plan, and changes nothing.
	DryRun bool
}

// CheckMotive refuses a motive that the log could not hold.
func CheckMotive(motive control.Motive) error {
	if err := motive.Check(); err != nil {
		return control.Errorf(control.Invalid, "%v", err)
	}
	return nil
}

// Serve adds to a signer's control socket the workflows that run in its process.
func Serve(server *control.Server) {
	control.HandleWorkflow(server, control.RevokeWorkflow, func(ctx context.Context, request control.RevokeRequest, tell func(control.Progress)) (control.Revocation, error) {
		s := Service{Node: server.Local(), Timeout: request.Timeout, Tell: tell}
		return s.Carry(ctx, Order{Act: request.Act, Machines: selection.Of(request.Machines...), Motive: request.Motive})
	})
}

// A run is one of the workflow, with its result so far.
type run struct {
	service Service
	Order
	result control.Revocation
	// overtaken are the identities of those that turned out to have left, or to have been revoked by others.
	overtaken []string
}

// Carry carries out an order on whatever head the signer has, so that it needs nobody else. But
// names pass from one machine to another, so it succeeds only on a confirmed head.
// Beyond what the signer may do alone it makes proposals, which the result has as pending. Repeating it is safe.
func (s Service) Carry(ctx context.Context, order Order) (control.Revocation, error) {
	r := &run{service: s, Order: order}
	err := r.prepare(ctx)
	if err != nil {
		return r.result, control.AsError(err).WithEffect(control.EffectNone)
	}
	if order.DryRun {
		return r.result, nil
	}
	gone, acts := slices.Clone(r.result.AlreadyGone), len(r.result.Machines) > 0
	if acts {
		if err = r.carryOut(ctx); err != nil {
			return r.result, r.doubtThoseOut(ctx, err)
		}
		err = r.checkNoneMissed(ctx)
	}
	if err == nil && r.Act.Blocks() {
		err = r.keepOut(ctx, r.unchanged())
	}
	if err == nil && len(r.unchanged()) > 0 && !r.pending() {
		err = s.AwaitSaved(ctx)
	}
	if err == nil && r.Act == control.Revoke {
		err = r.findEarlierReceipt(ctx, gone)
	}
	if err == nil && (acts || r.Act.Blocks()) {
		err = r.checkResult(ctx)
	}
	if err == nil {
		r.reportOtherMotives()
	}
	return r.result, err
}

// RevokeFound revokes machines that the caller has already found and confirmed.
func (s Service) RevokeFound(ctx context.Context, machines []control.Machine, motive control.Motive) (control.Revocation, error) {
	r := &run{service: s, Order: Order{Motive: motive}, result: control.Revocation{Machines: machines}}
	err := r.carryOut(ctx)
	return r.result, err
}

func (r *run) pending() bool { return len(control.Pending(r.result.Proposals...)) > 0 }

// unchanged returns the machines that were as the order would have them, without it.
func (r *run) unchanged() []control.Machine {
	return slices.Concat(r.result.AlreadyGone, r.result.Unchanged)
}

// prepare decides which machines are meant, and changes nothing. An order that blocks
// machines asks a quorum only if it finds nothing to do. Any other needs one, and asks first.
func (r *run) prepare(ctx context.Context) error {
	s := r.service
	if !r.Act.Valid() {
		return control.Errorf(control.Invalid, "there is no such act")
	} else if err := CheckMotive(r.Motive); err != nil {
		return err
	}
	if !r.Act.Blocks() {
		if behind := s.CatchUp(ctx, s.Timeout); behind != nil {
			return fmt.Errorf("nothing was %s: %w", r.Act.Done(), behind)
		}
	}
	err := r.planOnceKnown(ctx)
	if control.Is(err, control.NotFound) || control.Is(err, control.Invalid) {
		if behind := s.CatchUp(ctx, Briefly); behind != nil {
			return fmt.Errorf("%s\nbut %w", err.Error(), behind)
		}
		err = r.plan(ctx)
	} else if err == nil && len(r.result.Machines) == 0 && r.Act.Blocks() {
		if behind := s.CatchUp(ctx, s.Timeout); behind != nil {
			r.guardLeavers(ctx)
			known := "machines that have gone"
			if len(r.result.Unchanged) > 0 {
				known = "machines that are out already"
			}
			return fmt.Errorf("nothing was %s: this signer knows only of %s, but %w", r.Act.Done(), known, behind)
		}
		err = r.plan(ctx)
	}
	if err == nil {
		err = s.RefuseDoubtful(r.Machines, selection.ActionOf(r.Act), r.Confirm != nil)
	}
	if err == nil && r.Act == control.Reinstate {
		err = r.refuseReturns(ctx)
	}
	if err != nil || r.DryRun || r.Confirm == nil || len(r.result.Machines) == 0 {
		return err
	}
	return r.Confirm(r.result.Machines)
}

// planOnceKnown waits for the roster of a later head, if an address that leads to no current machine may be in that.
func (r *run) planOnceKnown(ctx context.Context) (err error) {
	late := r.service.Poll(ctx, "the roster of a later sealed head, which says who has that mesh address; nothing was "+r.Act.Done(), func() (bool, error) {
		err = r.plan(ctx)
		return err == nil && len(r.result.Machines) > 0 || !r.Machines.Early(), nil
	})
	return cmp.Or(late, err)
}

// plan sorts the selection's machines by what there is to do.
func (r *run) plan(ctx context.Context) error {
	r.result = control.Revocation{Machines: []control.Machine{}}
	machines, err := r.service.findQuickly(ctx, r.Machines)
	if err != nil {
		return err
	}
	own, unfit := r.service.ownName(ctx), []control.Machine{}
	for _, m := range machines {
		switch needOf(r.Act, &m, own) {
		case toDo:
			r.result.Machines = append(r.result.Machines, m)
		case hasGone:
			r.result.AlreadyGone = append(r.result.AlreadyGone, m)
		case isSo:
			r.result.Unchanged = append(r.result.Unchanged, m)
		case cannotBe:
			unfit = append(unfit, m)
		}
	}
	return refuseUnfit("nothing was "+r.Act.Done(), unfit)
}

// checkNoneMissed reads the selection again on a confirmed head.
func (r *run) checkNoneMissed(ctx context.Context) error {
	s := r.service
	if r.pending() {
		// Proposals are of use without a quorum, and their exit code claims nothing.
		if behind := s.CatchUp(ctx, Briefly); behind != nil {
			s.note("Repeat this command once the signer has caught up: %v.", behind)
			return nil
		}
	} else if behind := s.CatchUp(ctx, s.Timeout); behind != nil {
		return fmt.Errorf("the machines are %s, but a name may have passed to another machine: %w", r.Act.Done(), behind)
	}
	now, err := s.findAgain(ctx, r.Machines)
	if err != nil {
		return control.Errorf(control.Unavailable, "the %s went ahead, but could not be checked on the latest head: %v", r.Act.Noun(), err)
	}
	known := map[trust.PublicKey]bool{}
	for _, m := range slices.Concat(r.result.Machines, r.result.AlreadyGone, r.result.Unchanged) {
		known[m.Identity] = true
	}
	missed := slices.DeleteFunc(now, func(m control.Machine) bool { return m.Gone() || known[m.Identity] })
	if len(missed) == 0 {
		return nil
	}
	ListSome(s.note, missed)
	return control.Errorf(control.Unavailable, "this signer was behind, and missed %s that took over a name or address", terminal.Count(len(missed), "machine")).
		WithHint("it has caught up: %v the machines listed if you meant them, and not if they replace those that you meant", r.Act)
}

// checkResult fails if a machine is not as the order would have it, since every act can be undone. It brings the result's machines up to date.
// A machine that was out without this order, and has been let in by an earlier request, is blocked now.
func (r *run) checkResult(ctx context.Context) error {
	lists := [][]control.Machine{r.result.AlreadyGone, r.result.Unchanged}
	if !r.pending() && r.Act != control.Revoke { // the signer has just seen those revoked
		lists = append(lists, r.result.Machines)
	}
	var identities []string
	for _, m := range slices.Concat(lists...) {
		identities = append(identities, m.Identity.String())
	}
	if len(identities) == 0 {
		return nil
	}
	found, err := call(ctx, r.service, control.LookUpRoute, control.LookUp{Texts: identities})
	if err != nil {
		return control.Errorf(control.Unavailable, "the %s went ahead, but could not be checked on the latest head: %v", r.Act.Noun(), err)
	}
	own, others, back := r.service.ownName(ctx), []control.Machine{}, []string{}
	for which, list := range lists {
		for i := range list {
			list[i], found = *cmp.Or(found[0].Machine, &list[i]), found[1:]
			if need := needOf(r.Act, &list[i], own); need == toDo && r.Act.Blocks() && which < 2 {
				back = append(back, list[i].Identity.String())
			} else if need == toDo || need == cannotBe {
				others = append(others, list[i])
			}
		}
	}
	if len(others) == 0 {
		return r.blockAgain(ctx, back)
	}
	return control.Errorf(control.Refused, "by the latest head, another request has overtaken this %s for %s:\n  %s", r.Act.Noun(), terminal.Count(len(others), "machine"), statesOf(others)).
		WithHint("repeat the command if it is still wanted")
}

// findEarlierReceipt gives a repeat the receipt that the first run may have missed.
func (r *run) findEarlierReceipt(ctx context.Context, gone []control.Machine) error {
	revoked := slices.DeleteFunc(gone, func(m control.Machine) bool { return m.State != control.StateRevoked })
	if len(revoked) == 0 || r.result.Receipt != nil || len(r.result.Proposals) > 0 {
		return nil
	}
	// It changes nothing, since they have gone. A signer that refuses has no receipt to give.
	receipt, err := call(ctx, r.service, control.RevokeRoute, control.Targets(revoked))
	if control.Is(err, control.Unavailable) {
		return err
	}
	r.result.Receipt = receipt.Sealed()
	return nil
}

// reportOtherMotives says if the log gives another cause than this request's for machines that were out already.
func (r *run) reportOtherMotives() {
	others := 0
	for _, m := range r.unchanged() {
		decision := m.Revoked
		if m.Suspended != nil {
			decision = &m.Suspended.Decision
		}
		if decision == nil {
			continue
		}
		note := cmp.Or(decision.Note, new(control.Note))
		if note.Reason != cmp.Or(r.Motive.Reason, note.Reason) || note.Actor != cmp.Or(r.Motive.Actor, note.Actor) {
			others++
		}
	}
	if others > 0 {
		r.service.note("An earlier request revoked or suspended %s, so the log does not give this reason or actor as the cause.", terminal.Count(others, "machine"))
	}
}
