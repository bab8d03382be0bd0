package ledger

import "meshlock/internal/core/trust"

// Sight returns the head.
func (l *Ledger) Sight() *trust.Sight { return &l.State().Sight }

// Member returns the admission of an identity that is in the roster, even as a stand-in.
// It knows none while the directory is loading.
func (l *Ledger) Member(identity trust.PublicKey) (trust.Target, bool) {
	if l.Loading() {
		return trust.Target{}, false
	}
	k := l.directory.ByIdentity(identity)
	if slot, known := l.earlier.byIdentity[identity]; k == nil && known {
		k = l.earlier.bySlot[slot]
	}
	if k == nil {
		return trust.Target{}, false
	}
	return k.Target(), true
}

// Former returns the admission of an identity that has left the roster, if its record can be read.
func (l *Ledger) Former(identity trust.PublicKey) (trust.Target, bool) {
	if l.Loading() {
		return trust.Target{}, false
	}
	m, err := l.Identified(identity)
	if err != nil || m.End == nil {
		return trust.Target{}, false
	}
	return m.Target(), true
}
