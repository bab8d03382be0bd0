package agent

import (
	"fmt"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent/gate"
)

// Blocklist returns the denials that the machine knows, to read, or nil before the genesis is known.
func (a *Agent) Blocklist() *blocklist.List { return a.denials }

// Deny verifies a denial, enforces it and spreads it.
func (a *Agent) Deny(d trust.Denial) error {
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
	return a.Deny(&trust.Disablement{Secret: secret})
}

// enforceDenial closes the tunnels that a new denial, or those put back, are against.
func (a *Agent) enforceDenial(news trust.Denial) {
	a.enforce(gate.OfDenial(news, a.head))
	if news != nil {
		a.tellDenied(false, news)
	} else {
		a.tellDenied(false, a.denials.All()...)
	}
	a.reconsider()
}

// tellDenied shows the observer those of some denials that are revocations or suspensions in force.
func (a *Agent) tellDenied(stored bool, denials ...trust.Denial) {
	tell := a.cfg.Observer.Denied
	if tell == nil {
		return
	}
	for _, d := range denials {
		if machines := blocklist.Machines(d); len(machines) > 0 && a.denials.Enforces(d.ID()) {
			tell(a.withIdentities(machines), stored)
		}
	}
}

func (a *Agent) withIdentities(machines []trust.Ref) []trust.Ref {
	for i := range machines {
		machines[i] = blocklist.Identified(machines[i], a.head)
	}
	return machines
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
