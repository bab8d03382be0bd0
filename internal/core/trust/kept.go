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

// KeptIn returns the re-vouches of the change that a block ends in, if it does.
func KeptIn(entries []Entry) []Revouch {
	if len(entries) == 0 || entries[len(entries)-1].Update.Change == nil {
		return nil
	}
	return entries[len(entries)-1].Update.Change.Revouches
}

// Verifies reports whether a re-vouch is a current signer's, for a credential.
func (r *Revouch) Verifies(v *Verifier, network Hash, a *Authority, k *Credential) bool {
	voucher := a.Active(r.Voucher)
	return voucher != nil && v.Verify(voucher.SigningKey, k.VouchStatement(network), r.Vouch)
}
