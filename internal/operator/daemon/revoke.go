package daemon

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
)

// revokeRoutes serves what a signer does to machines alone.
func revokeRoutes(server *control.Server, s *supervisor[signerRole]) {
	handleLater(server, s, control.RevokeForRoute, revokeFor)
	handleLater(server, s, control.KeepOutRoute, func(k signerRole, request control.Motivated, done func(control.Receipt, error)) {
		if !request.Act.Blocks() {
			done(control.Receipt{}, control.Errorf(control.Invalid, "that act keeps no machine out"))
			return
		}
		k.role.KeepOut(query.ProposedAs[request.Act], request.Machines, request.Motive, receipting(k, done))
	})
	handleLater(server, s, control.RevokeRoute, func(k signerRole, targets []trust.Target, done func(control.Receipt, error)) {
		revokeFor(k, control.Motivated{Machines: targets}, done)
	})
}

func revokeFor(k signerRole, request control.Motivated, done func(control.Receipt, error)) {
	switch {
	case request.Act == control.Resume:
		k.role.Resume(request.Machines, request.Motive, receipting(k, done))
	case len(request.Machines) > trust.MaxBudget:
		done(control.Receipt{}, trust.ErrBudgetSpent)
	case request.Act == control.Suspend:
		k.role.Suspend(request.Machines, request.Motive, receipting(k, done))
	case request.Act == control.Revoke:
		k.role.RevokeFor(request.Machines, request.Motive, receipting(k, done))
	default:
		done(control.Receipt{}, trust.ErrTooFewApprovals)
	}
}
