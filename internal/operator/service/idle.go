package service

import (
	"cmp"
	"context"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

func checkIdle(idle time.Duration) error {
	if idle < proposal.MinIdle {
		return control.Errorf(control.Invalid, "a machine counts as idle only after %v or more", proposal.MinIdle)
	}
	return nil
}

// callRoll asks the machines only before the first part of a list.
func (s Service) callRoll(ctx context.Context, search Search) error {
	if err := checkIdle(*search.Idle); err != nil || search.After != (trust.PublicKey{}) {
		return err
	}
	_, err := call(ctx, s, control.RollCallRoute, control.None{})
	return err
}

// RevokeIdle proposes to revoke the machines of a depot, or of all depots, that have not been seen for some time and do not
// answer now. It ignores the order's Machines. It never spends the signer's budget, which is kept for emergencies.
func (s Service) RevokeIdle(ctx context.Context, depot string, idle time.Duration, order Order) (control.Revocation, error) {
	order.Motive.Reason = cmp.Or(order.Motive.Reason, "not seen for "+proposal.DescribeSeconds(uint64(idle/time.Second)))
	r := &revocation{service: s, order: order}
	if err := r.prepareIdle(ctx, depot, idle); err != nil {
		return r.Revocation, control.AsError(err).WithEffect(control.EffectNone)
	}
	if order.DryRun || len(r.Machines) == 0 {
		return r.Revocation, nil
	}
	err := r.awaitFleet(ctx, r.conclude(ctx, r.revokeTogether(ctx)))
	r.OtherSigners = nil // their budgets are for emergencies too
	return r.Revocation, err
}

func (r *revocation) prepareIdle(ctx context.Context, depot string, idle time.Duration) error {
	s := r.service
	if err := cmp.Or(checkIdle(idle), CheckMotive(r.order.Motive)); err != nil {
		return err
	}
	if err := s.CatchUp(ctx, s.Timeout); err != nil {
		return err
	}
	list, err := s.List(ctx, Search{Query: control.Query{Depot: depot}, Idle: &idle})
	r.Machines, r.order.Machines = list.Machines, byIdentity(list.Machines)
	if err != nil || r.order.DryRun || r.order.Confirm == nil || len(r.Machines) == 0 {
		return err
	}
	return r.order.Confirm(r.Machines)
}
