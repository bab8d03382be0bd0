package trust

import "cmp"

// Gate decides whether a machine at this head may exchange traffic with the
// holder of a credential. The credential must be Current, and every signature
// from its node key to a signer of this head must verify here.
func (s *Sight) Gate(v *Verifier, k *Credential) error {
	if err := s.Current(k); err != nil {
		return err
	}
	return s.CheckSignatures(v, k)
}

// Current is the part of the gate that can change from head to head. It checks
// no signature, so it is only for credentials that have passed Gate before. A signer's
// cut-off counts only for entries proved at or above it, since the same block re-vouched those that it keeps.
func (s *Sight) Current(k *Credential) error {
	at := s.At(k.Slot)
	entry, known := at.Known.Entry(k.Slot)
	switch {
	case !known, at != s && k.Admitted > at.Height():
		return ErrUnproved
	case entry.Standing.Suspended() && k.Target().occupies(entry):
		return ErrSuspended
	case entry.Occupied() && entry.Fingerprint == k.Fingerprint():
		if at.earlier != nil {
			return cmp.Or(s.Whole().Objects(k, at), at.Authority().honours(k).Err())
		}
		return at.Authority().honours(k).Err()
	case !k.Target().occupies(entry):
		return ErrNoSuchMachine
	case at.earlier != nil && entry.Binding.Bound() && !k.Owns(entry) && at.Authority().honours(k) == ErrVouchCutOff && at.mayHaveKept(k):
		// The machine has been vouched for again. A page does not tell it the new vouch, so the old one stands until a whole head does.
		// A page without bindings cannot tell that from a rotation, and refuses.
		return at.earlier.Current(k)
	default:
		return ErrNotCurrent
	}
}

// CheckSignatures is the other part of the gate: the claim, the vouch and each
// hand-over from the voucher to a current signer.
func (s *Sight) CheckSignatures(v *Verifier, k *Credential) error {
	authority := s.Authority()
	if int(k.Voucher) >= len(authority.Signers) {
		return ErrNotSigner
	} else if k.AwaitsKey() {
		return ErrAwaitsKey
	}
	voucher := &authority.Signers[k.Voucher]
	chain := []signed{k.claimed(s.Network), bySigner(voucher.SigningKey, k.VouchStatement(s.Network), k.Vouch)}
	for removed := voucher; removed.HandOver != nil; removed = &authority.Signers[removed.HandOver.Successor] {
		chain = append(chain, authority.handedOver(s.Network, removed))
	}
	if !v.all(chain) {
		return ErrBadSignature
	}
	return nil
}

// Holds reports whether the roster still seems to hold an admission. False is
// certain. True is wrong for 1 in 65,536 later occupants of a slot that has no
// binding, so it never grants anything.
func (s *State) Holds(t Target) bool { return t.occupies(s.Roster.Entry(t.Slot)) }

// Honours reports whether a credential's vouch counts under the authority.
func (a *Authority) Honours(k *Credential) error { return a.honours(k).Err() }

// honours checks that a vouch is by a current signer, or within the cut-off of
// a removed one, and within that of any stolen backer.
func (a *Authority) honours(k *Credential) Refusal {
	if int(k.Voucher) >= len(a.Signers) {
		return ErrNotSigner
	}
	if a.CutsOff(k) {
		return ErrVouchCutOff
	}
	return 0
}
