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
			return next.handOver(id).stolen() && t.Authority().handOver(id).Covers(next.handOver(id))
		}
		if k.keptAny() && slices.ContainsFunc(t.Epochs[next.Epoch-1].Summary.Authority.NewHandOvers(next), stands) {
			found = append(found, k)
		}
	}
	return found
}

// RemovalIn returns the change that a block ends in as a denial, or nil.
func RemovalIn(entries []Entry) *Denial {
	for i := range entries {
		if u := &entries[i].Update; u.Change != nil {
			return &Denial{Kind: DenyRemoval, Change: u.Change, Approvals: u.Approvals}
		}
	}
	return nil
}

// SealedRemoval returns the removal that opened an epoch and kept machines, if this run has seen it.
func (set *Denials) SealedRemoval(epoch uint32) *Denial { return set.sealed[epoch] }

// NoteSealed remembers such a removal, for the nodes that are behind it. It may be nil, or another.
func (set *Denials) NoteSealed(d *Denial) {
	if d != nil && set.lacksSealed(d) {
		set.sealed[d.Change.Authority.Epoch] = d
	}
}

// AddSealed is NoteSealed for a denial that has not been verified. It reports whether that was news.
func (set *Denials) AddSealed(v *Verifier, d *Denial) (news bool, err error) {
	if d.Kind != DenyRemoval || !set.lacksSealed(d) || !set.settled(d) {
		return false, nil
	}
	approvers := &set.head.Epochs[d.Change.Authority.Epoch-1].Summary.Authority
	if err = d.CheckSigners(approvers); err == nil {
		err = d.Verify(v, set.head.Network, approvers)
	}
	if err == nil {
		set.NoteSealed(d)
	}
	return err == nil, err
}

func (set *Denials) lacksSealed(d *Denial) bool {
	epoch := d.Change.Authority.Epoch
	return epoch > 0 && int(epoch) < len(set.head.Epochs) && set.sealed[epoch] == nil && set.head.Epochs[epoch].keptAny() &&
		set.head.Epochs[epoch].Summary.Authority.Hash() == d.Change.Authority.Hash()
}

// repeats reports whether a removal's hand-over is only a copy of an earlier removal's, which alone says whom that kept.
func (set *Denials) repeats(r *known, id SignerID) bool {
	if before := int(r.Change.Authority.Epoch) - 1; before >= 0 && before < len(set.head.Epochs) {
		return set.head.Epochs[before].Summary.Authority.handOver(id).Covers(r.Removes(id))
	}
	return slices.ContainsFunc(set.removals, func(other *known) bool {
		return other.Change.Authority.Epoch < r.Change.Authority.Epoch && other.Removes(id) != nil && *other.Removes(id) == *r.Removes(id)
	})
}

// Verifies reports whether a re-vouch is a current signer's, for a credential.
func (r *Revouch) Verifies(v *Verifier, network Hash, a *Authority, k *Credential) bool {
	voucher := a.Active(r.Voucher)
	return voucher != nil && v.Verify(voucher.SigningKey, k.VouchStatement(network), r.Vouch)
}
