package agent

import (
	"meshlock/internal/core/trust"
)

// A relay joins no call with an end that is shut out, so the two ends never get to refuse each other.
// This file finds the reason in the caller's own view. It takes no relay's word for it.

// shownByRelay takes a credential that a relay has refused, if the roster holds it.
func (a *Agent) shownByRelay(k *trust.Credential) {
	if w := a.room.bySlot[k.Slot]; w != nil && a.head.Shows(k) {
		w.shown = k
		w.advance()
	}
}
