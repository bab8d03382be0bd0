package agent

import (
	"errors"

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

// shutOut returns why either of the two machines may have no traffic, or nil.
func (w *want) shutOut() error {
	a := w.agent
	for _, k := range []*trust.Credential{a.self.credential, w.shown} {
		if k != nil && !a.lockOff && errors.Is(a.head.Current(k), trust.ErrVouchCutOff) {
			return trust.ErrVouchCutOff
		}
	}
	if a.head.Entry(w.slot).Standing.Suspended() {
		return trust.ErrSuspended
	}
	if a.denials.BlocksSlot(w.slot) {
		return trust.ErrDenied
	}
	return nil
}
