package daemon

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

// revokeRoutes serves the revocations that a signer makes alone.
func revokeRoutes(server *control.Server, s *supervisor[signerRole]) {
	handleLater(server, s, control.RevokeForRoute, revokeFor)
	handleLater(server, s, control.RevokeRoute, func(k signerRole, targets []trust.Target, done func(control.Receipt, error)) {
		revokeFor(k, control.Motivated{Machines: targets}, done)
	})
}

func revokeFor(k signerRole, request control.Motivated, done func(control.Receipt, error)) {
	if len(request.Machines) > trust.MaxBudget {
		done(control.Receipt{}, trust.ErrBudgetSpent)
		return
	}
	k.role.RevokeFor(request.Machines, request.Motive, receipting(k, done))
}
