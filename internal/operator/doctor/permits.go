package doctor

import (
	"context"
	"time"

	"meshlock/internal/operator/control"
)

// checkPermits names every signer's permits that are about to expire.
func (e *exam) checkPermits(ctx context.Context, signer *control.Client) {
	held, err := control.PermitListRoute.Call(ctx, signer, control.None{})
	if err != nil {
		e.found(Warning, "permits", "meshlock permit list", "their ends are not known: %v", err)
	}
	for _, p := range held.Permits {
		if left := time.Until(p.Expires); left > 0 && left < renewalTime && !p.Withdrawn {
			e.found(Warning, "permits", "give its holder a new one with `meshlock permit create`, and then withdraw this one",
				"the permit %q of %s expires at %s", p.Label, p.Issuer, p.Expires.UTC().Format(time.RFC3339))
		}
	}
}
