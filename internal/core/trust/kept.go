package trust

import "slices"

// A page cannot tell a re-vouch from a rotation, so it does not say whether a stolen signer's removal
// kept a machine. The removal's checkpoint says whether it kept any, and its change says which.

// keptAny reports whether the block that opened an epoch vouched for a machine.
func (k *Checkpoint) keptAny() bool {
	return slices.ContainsFunc(k.Summary.Tallies, func(t Tally) bool { return t.LastVouch == k.Header.Height })
}

// mayHaveKept reports whether the change that cut a credential off may have vouched for it again.
func (t *Trail) mayHaveKept(k *Credential) bool {
	epoch := len(t.Epochs) - 1
	for epoch > 0 && t.Epochs[epoch-1].Summary.Authority.honours(k) == ErrVouchCutOff {
		epoch--
	}
	return t.Epochs[epoch].keptAny()
}

// KeepingRemovals returns the checkpoints above a height at which a stolen signer's
// removal, which still stands, may have kept machines. Pages alone cannot judge across those.
func (t *Trail) KeepingRemovals(height uint64) (found []Checkpoint) {
	for _, k := range Above(t.Epochs[1:], height) {
		next := &k.Summary.Authority
		stands := func(id SignerID) bool {
			return next.HandOver(id).stolen() && t.Authority().HandOver(id).Covers(next.HandOver(id))
		}
		if k.keptAny() && slices.ContainsFunc(t.OpeningOf(next.Epoch-1).Summary.Authority.NewHandOvers(next), stands) {
			found = append(found, k)
		}
	}
	return found
}

// RemovalIn returns the change that a block ends in as a denial, or nil.
func RemovalIn(entries []Entry) *OldDenial {
	for i := range entries {
		if u := &entries[i].Update; u.Change != nil {
			return &OldDenial{Kind: DenyRemoval, Change: u.Change, Approvals: u.Approvals}
		}
	}
	return nil
}

// Verifies reports whether a re-vouch is a current signer's, for a credential.
func (r *Revouch) Verifies(v *Verifier, network Hash, a *Authority, k *Credential) bool {
	voucher := a.Active(r.Voucher)
	return voucher != nil && v.Verify(voucher.SigningKey, k.VouchStatement(network), r.Vouch)
}
