package agent

import (
	"fmt"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent/gate"
)

// Denials returns those that the machine knows, to read, or nil before the genesis is known.
func (a *Agent) Denials() *denial.Set { return a.denials }

// Deny verifies a denial, enforces it and spreads it.
func (a *Agent) Deny(d *trust.OldDenial) error {
	if a.feed == nil {
		return ErrNotReady
	}
	return a.feed.Deny(d)
}

// Disable switches the lock off, here and wherever the secret spreads, if the head lists it.
func (a *Agent) Disable(secret trust.Secret) error {
	if a.behind() {
		return fmt.Errorf("%w: it is catching up, so it cannot tell whether the secret is current", ErrNotReady)
	}
	return a.Deny(&trust.OldDenial{Kind: trust.DenyDisable, Secret: secret})
}

// enforceDenial closes the tunnels that a new denial, or those put back, are against.
func (a *Agent) enforceDenial(news *trust.OldDenial) {
	a.enforce(gate.OfDenial(news, a.head))
	if news != nil {
		a.tellDenied(false, news)
	} else {
		a.tellDenied(false, a.denials.All()...)
	}
	a.reconsider()
}

// tellDenied shows the observer those of some denials that are revocations in force.
func (a *Agent) tellDenied(stored bool, denials ...*trust.OldDenial) {
	for _, d := range denials {
		if tell := a.cfg.Observer.Denied; tell != nil && len(d.Targets) > 0 && a.denials.Enforces(a.denials.IDOf(d)) {
			tell(d.Targets, stored)
		}
	}
}

// restoreDenials puts back the stored denials that the start held aside, once the head is high enough to accept them.
func (a *Agent) restoreDenials() {
	kept := &a.kept
	if kept.awaited && a.caughtUp() && a.head.Height() >= kept.journal.Owed().Height {
		kept.awaited = false
		a.feed.RestoreDenials(kept.Denials())
		kept.resume()
	}
}
