package revoke

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/admit"
)

// checkPermit holds a request to revoke some machines to the scope, the depots and the daily count of one of the signer's permits.
// It asks no quorum, since a revocation waits for nothing.
func (rv *Revoker) checkPermit(key trust.PublicKey, targets []trust.Target) error {
	permit, err := rv.cfg.Permit(key)
	if err != nil {
		return err
	}
	machines, err := rv.view.Ledger.Machines(targets)
	if rv.view.Fatal(err) != nil {
		return err
	}
	if err := permit.MayRevoke(machines); err != nil {
		return err
	}
	now, _ := rv.cfg.IssuingTime(admit.MaxLifetime) // with an error it still gives the network's time
	within, err := rv.cfg.Notes.WithinLimit(key, targets, int(permit.RevocationsPerDay), now.Truncate(24*time.Hour), rv.cfg.Stamps.FirstSince)
	if rv.view.Fatal(err) != nil || within {
		return err
	}
	return admit.NotPermitted("the permit may revoke %d machines a day, and this would be more", permit.RevocationsPerDay)
}
