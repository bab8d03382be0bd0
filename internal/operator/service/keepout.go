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

// This file is for the machines that a revocation or a suspension finds out already. An earlier request to let them in may still be on its way.

// keepOut has the log record the order for some of them, which overtakes any such request.
func (r *run) keepOut(ctx context.Context, machines []control.Machine) error {
	s := r.service
	if r.pending() {
		s.Timeout = min(s.Timeout, Briefly)
	}
	for some := range slices.Chunk(control.Targets(machines), trust.MaxItems) {
		_, err := call(ctx, s, control.KeepOutRoute, control.Motivated{Act: r.Act, Machines: some, Motive: r.Motive})
		if err != nil && !r.pending() { // proposals are of use without a quorum
			return fmt.Errorf("the machines are out, but the log has yet to note this request, so an earlier one could still let them in: %w", err)
		}
	}
	return nil
}

// KeepRevokedOut is for an act on a depot or an owner, whose machines that were revoked earlier must stay out too.
// It adds to the act's result any that an earlier request has let in meanwhile.
func (s Service) KeepRevokedOut(ctx context.Context, order Order, revoked []control.Machine, result *control.Revocation) error {
	r := &run{service: s, Order: order, result: control.Revocation{AlreadyGone: revoked, Proposals: result.Proposals}}
	err := r.keepOut(ctx, revoked)
	if err == nil {
		err = r.checkResult(ctx)
	}
	result.Machines, result.Proposals = append(result.Machines, r.result.Machines...), r.result.Proposals
	if result.Receipt = cmp.Or(r.result.Receipt, result.Receipt); r.pending() {
		result.Receipt = nil
	}
	return err
}

// guardLeavers is for an order that is about to fail, and may be repeated once other machines have the names of those that left.
func (r *run) guardLeavers(ctx context.Context) {
	brief := *r
	brief.service.Timeout = min(r.service.Timeout, Briefly)
	if !r.DryRun {
		_ = brief.keepOut(ctx, slices.DeleteFunc(r.unchanged(), func(m control.Machine) bool { return m.State != control.StateLeft })) // the signer keeps trying
	}
}

// blockAgain carries the order out on those that an earlier request has let in meanwhile. It goes by their identities, since names pass on.
func (r *run) blockAgain(ctx context.Context, identities []string) error {
	if len(identities) == 0 {
		return nil
	}
	again, err := r.service.Carry(ctx, Order{Act: r.Act, Machines: selection.Of(identities...), Motive: r.Motive})
	isBack := func(m control.Machine) bool { return slices.Contains(identities, m.Identity.String()) }
	result := &r.result
	result.Machines, result.Proposals = append(result.Machines, again.Machines...), append(result.Proposals, again.Proposals...)
	result.AlreadyGone = append(slices.DeleteFunc(result.AlreadyGone, isBack), again.AlreadyGone...)
	result.Unchanged = append(slices.DeleteFunc(result.Unchanged, isBack), again.Unchanged...)
	if result.Receipt = cmp.Or(again.Receipt, result.Receipt); r.pending() {
		result.Receipt = nil
	}
	if err != nil {
		return control.Errorf(control.AsError(err).Code, "an earlier request has let in %s meanwhile: %v", terminal.Count(len(identities), "machine"), err).WithHint("repeat the command")
	}
	return nil
}

// doubtThoseOut takes the effect off a failure, if only a head that may be old says that the other machines are out.
func (r *run) doubtThoseOut(ctx context.Context, failure error) error {
	others := slices.DeleteFunc(r.unchanged(), func(m control.Machine) bool { return m.State == control.StateLeft })
	if len(others) == 0 || !control.Is(failure, control.Unavailable) || r.service.CatchUp(ctx, Briefly) == nil {
		return failure
	}
	return control.Errorf(control.Unavailable, "%v; and nothing was signed for %s that this signer takes to be out already, by a head that may be old:\n  %s",
		failure, terminal.Count(len(others), "machine"), statesOf(others)).WithHint("repeat the command once the signer has caught up, or on another signer")
}
