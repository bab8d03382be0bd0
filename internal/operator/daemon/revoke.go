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
	handleLater(server, s, control.NoteGoneRoute, func(k signerRole, gone control.Motivated, done func(control.None, error)) {
		k.role.NoteGone(gone.Machines, gone.Motive, func(err error) { done(control.None{}, err) })
	})
	handleLater(server, s, control.NoteLostRoute, func(k signerRole, gone control.Motivated, done func(control.None, error)) {
		k.role.NoteLost(gone.Machines, gone.Motive, func(err error) { done(control.None{}, err) })
	})
}

func revokeFor(k signerRole, request control.Motivated, done func(control.Receipt, error)) {
	if len(request.Machines) > trust.MaxBudget {
		done(control.Receipt{}, trust.ErrBudgetSpent)
		return
	}
	k.role.RevokeFor(request.Machines, request.Motive, receipting(k, done))
}
